"""Content-addressed blobs and durable writes."""
