# A pause lost the losses that showed a divergence

**Found by** a model reviewer, as a limit of [an earlier fix](new-failover-loses-losses.md). A plain job whose loss had risen from 2 to 30 was paused before its last commit, and resumed. It ended as `finished`, and its last round had no loss.

**Cause.** A client sends each loss once, and a resumption replaced the job's runner with the reports that it held.

**Fix.** The new runner takes over the reports of the same job's previous one.

**Still open.** Reports are lost if the leader fails together with their aggregator, or just after the last commit. The round then shows no loss, or the median of the remaining reports.
A rise in only the last three rounds can so end as `finished`. `a_failure_of_the_leader_and_the_aggregators` is expected to fail. A fix needs clients that repeat their reports until a commit records them.

**Test.** `a_pause_keeps_the_losses` in `tests/coordinator/test_failover.py` fails without the fix.

**Cost.** None.
