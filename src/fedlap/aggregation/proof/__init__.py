"""The zero-knowledge proof that a masked update's norm is within its limit. No I/O. See docs/formats.md."""
