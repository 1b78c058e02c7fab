"""Processes that take the handshakes and tokens of idle check-ins. See journal/check-in-workers.md."""
