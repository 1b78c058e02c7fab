# A congested leader stays after several others were replaced

**Found by** a model tester of the core, which limited one leader's link after another to 400 kbit/s. The bug is open.
In one run on real processes, four versions took 5, 6, 27, 8 and 40 s under the first five leaders. The sixth stayed, and committed nothing in 60 s.

**Cause.** Timeouts double with each replaced slow leader and each resignation, and reset only after five minutes. That keeps
[equally congested coordinators](new-probe-deposes-congested-leader.md) from rotating, but does not distinguish them from congestion that moves from leader to leader.

**Fix.** None. Shorter timeouts would need evidence that the follower stays fast under a leader's traffic, which the probe of an idle follower does not give.

**Test.** `tests/deterministic/test_successive_congestion.py` is expected to fail.

**Cost.** None.
