"""Client library: pipeline, transfers, local model store and the Trainer interface."""
