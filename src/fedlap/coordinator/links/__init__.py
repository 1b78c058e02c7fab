"""The links to aggregators and key holders: when to probe them, and which node to remove."""
