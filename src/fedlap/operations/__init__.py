"""Operator tasks: local node processes, membership changes, diagnosis, backup and restore."""
