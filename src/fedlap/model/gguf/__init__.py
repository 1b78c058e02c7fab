"""A quantised model in one GGUF file, as the base of a job and as its export."""
