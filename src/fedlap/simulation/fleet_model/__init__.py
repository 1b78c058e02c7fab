"""A fleet in virtual time that drives the real scheduler and the client's real pacing."""
