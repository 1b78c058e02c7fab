"""Backup and restoration of the coordinators' state."""
