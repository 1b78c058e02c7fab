"""Emulated phones: worker processes that run the shipped client and write the history."""
