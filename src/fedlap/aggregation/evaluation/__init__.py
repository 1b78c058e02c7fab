"""The statistics that travel inside a sum, and the estimates that follow from them."""
