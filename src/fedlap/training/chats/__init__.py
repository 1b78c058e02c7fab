"""Chat files: their formats, their index and the held-out split."""
