"""A replica's disk and its blobs: which are live, and their download, deletion and verification."""
