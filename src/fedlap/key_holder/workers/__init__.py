"""The workers that open envelopes and sum masks for the leader, and the queue that feeds them."""
