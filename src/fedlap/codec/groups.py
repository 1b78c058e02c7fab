"""The unit in which a plain update's values are quantised. See README.md."""

GROUP_PARAMETERS = 128
