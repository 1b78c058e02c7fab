"""Estimates about the fleet from a sample of fixed size."""
