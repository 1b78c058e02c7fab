"""The tasks of the organisation that runs the key holders."""
