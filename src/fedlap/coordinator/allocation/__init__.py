"""Which job each client serves. The coordinator's README states the rules, under "Scarce clients"."""
