# One early outage inflated the planned commit time

**Found by** a model tester of the core, and reproduced in the simulation: after an outage of 40 s, rounds 1 and 2 both had a `commit_seconds` near 39 instead of 0.1.

**Cause.** The plan takes the low median of the latest commits, which discards one fault. But two rounds are open, and the second waits for the first, so one outage counted twice.

**Fix.** The estimate counts a commit only from the previous one. The summary is unchanged.

**Test.** `outage_during_the_first_commit_counts_once_in_the_plan` in `tests/deterministic/test_slowness.py` saw the outage in the estimate without the fix.

**Cost.** None. Two separate outages among the first three commits still count until later commits outnumber them.
