"""Rounds, selection, pacing, commit, and the check-in and operator APIs."""
