"""One replicated record with its blobs: epochs, commit, recovery and election. See README.md here."""
