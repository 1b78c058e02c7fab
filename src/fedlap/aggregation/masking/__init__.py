"""Secure aggregation: masked updates, the envelopes of their seeds, and the range check."""
