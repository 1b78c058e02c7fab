# A pause lost the losses that showed a divergence

**Found by** a model reviewer, as a limit of [an earlier fix](new-failover-loses-losses.md). A plain job whose loss had risen from 2 to 30 was paused before its last commit, and resumed. It ended as `finished`, and its last round had no loss.

**Cause.** A client sends each loss once, and a resumption replaced the job's runner with the reports that it held.

**Fix.** The new runner takes over the reports of the same job's previous one.

**Test.** `a_pause_keeps_the_losses` in `tests/coordinator/test_failover.py` fails without the fix.

## The same loss in a failover

Reports were also lost if the leader failed together with their aggregator, or just after the last commit. With real processes, a job whose coordinator and aggregators were killed
at version 7 of 8 had no loss for its last two rounds, and ended as `finished` in both runs.

**Fix.** Every check-in repeats the client's losses of its latest four rounds. The leader keeps one per client and round, and ignores those whose median an earlier leader has recorded.
The last commit of a plain job waits up to one stall timeout for the training losses of most of its counted clients, so the record that ends the job contains them.
Both runs now end as `finished_diverged`, with every loss.

**Rejected.** Repeating four separate reports covers only two rounds, so a round's two losses share one. Repetition alone is not enough: a new leader can commit before the next check-in.

**Limit.** A loss that arrives after the last commit, such as the final version's held-out loss, is recorded only if it arrives within one stall timeout and that leader survives it.
A client that restarts does not repeat its earlier losses.

**Tests.** `a_failure_of_the_leader_and_the_aggregators` and `a_failure_of_the_leader_after_the_last_commit` fail without the fix. `repeated_reports_count_once` is in `test_feedback.py`.
The first had injected its failure at a check-in without the last loss, which no longer occurs. It now does so once both clients have a reply to that loss.
The three earlier tests keep clients that send each loss once, so they still check the servers' part.

**Cost.** Up to four reports, about 300 bytes, in each check-in of a plain job. Its last commit is delayed by up to one stall timeout (1 to 20 s) if most reports are missing.
