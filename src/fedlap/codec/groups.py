"""The unit in which a plain update's values are quantised. See docs/formats.md."""

GROUP_PARAMETERS = 128
