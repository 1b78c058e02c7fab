"""Secure aggregation: masks, envelopes, the format of a masked update, and its norm check."""
