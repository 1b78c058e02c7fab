"""The revocation list: its owner, and the copy and the lease of every node."""
