"""The cluster directory, and the nodes that run from it."""
