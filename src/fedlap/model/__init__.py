"""Checkpoint import and export, and the block partition."""
