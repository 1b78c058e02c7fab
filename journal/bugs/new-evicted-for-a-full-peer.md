# The only working aggregator stayed evicted because of its link to a full one

**Found by** a model tester of the core. The link between two aggregators was cut, so one was evicted. Then the other's disk filled, and the job stalled.

**Cause.** Readmission without a probe, and the rule that keeps the last aggregator, counted one that can store nothing as accepting uploads.

**Fix.** Both treat such an aggregator like a draining one. The evicted one returns, and the next failed seal evicts the full one.

**Test.** `evicted_aggregator_replaces_its_unreachable_peer_whose_disk_is_full` in `tests/deterministic/test_full_spools.py` stalls without the fix.

**Cost.** A write error is reported for 60 s. For that long, the only other aggregator cannot be evicted.
