# D10: `cluster drain` said "holds no updates" of a node that held some

**Found by** model testers of durability (a paused job) and of the operator's tools (a failover during the wait).

**Cause.** The command printed that line whenever the wait ended. The wait also ended for a paused job, for a status without a leader, and for an
aggregator that was silent for a moment.

**Fix.** The wait returns its own outcome: empty, evicted, unreachable for 10 s, or paused. It repeats a status that has no leader.

**Tests.** The two `test_drain_` cases of `tests/deterministic/test_status.py`, and the paused case of `tests/coordinator/test_eviction.py`. On
4d3e2e4 the command returned during the failover, and reported no outcome.

**Original scripts.** `drain_reports_no_updates_while_paused` and `drain_returns_early_on_failover` pass.

**Cost.** Retiring a dead aggregator takes 10 s.
