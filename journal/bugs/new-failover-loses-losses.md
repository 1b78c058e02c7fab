# A failover lost the losses that showed a divergence

**Found by** a model tester, as a lead. If the leader changed before the last commit of a plain job whose loss had risen from 2 to 30, the job ended as `finished`, not `finished_diverged`.

**Cause.** A client sends each loss once, and the leader has it only in memory until the next commit. A new leader inherited only each client's latest check-in.

**Fix.** The inherited check-in has the client's last four loss reports. The new leader ignores those whose median is already recorded, because it may get only some of them.

**Tests.** `change_of_leader_keeps_the_losses` in `tests/coordinator/test_failover.py` fails without the fix. `inherited_reports_add_missing_losses` in `test_feedback.py` checks the recorded medians.

**Limit.** A failure of their aggregator too, or one just after the last commit, needed [a later fix](new-pause-loses-losses.md). A pause has [its own fix](new-restart-during-pause-loses-losses.md).
A masked job's losses are in its sums, so only `is_diverged` is affected there.

**Cost.** An aggregator keeps four loss reports per invited client.
