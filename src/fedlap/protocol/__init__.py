"""Messages, job specification, manifests, block schedule and errors."""
