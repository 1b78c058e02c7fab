"""The aggregator's side of a seal: its fence, and the endpoints that freeze, select and reduce."""
