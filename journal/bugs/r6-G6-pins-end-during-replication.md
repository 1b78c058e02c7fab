# G6: the leader deleted a round's blobs while it replicated them

**Found by** a model tester (`replication/slow_prefetch_loses_round_blobs`). With two jobs and a transfer of over 120 s, each leader failed with "cannot obtain blob".

**Cause.** A new blob's pin lasted a fixed time, and nothing renewed it during a prefetch or behind another write.

**Fix.** `hold_pins` keeps every blob that an operation or its tasks write or pin, until the operation ends. A round's seal and commit, a submission and the key holders' compaction use it.
Pausing the collector's clock during replication was rejected: a saturated link would then keep all garbage.

**Tests.** `tests/coordinator/test_slow_commits.py` ends every timed pin before each prefetch and each transition. The script passes.

**Cost.** None.
