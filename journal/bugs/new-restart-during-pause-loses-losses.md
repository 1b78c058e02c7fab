# A change of leader during a pause lost the losses that showed a divergence

**Found by** a model tester, as a limit of [an earlier fix](new-pause-loses-losses.md). A plain job's loss rose from 2 to 30 in its last three rounds. It was paused, its coordinator was restarted,
and it was resumed. One of those rounds had no loss, and the job ended as `finished`.

**Cause.** An aggregator kept reports for the next leader only from invited clients, and a paused job invites none.

**Fix.** During a pause it also keeps the reports that contain losses.

**Test.** `change_of_leader_during_a_pause` in `tests/coordinator/test_failover.py` fails without the fix. The tester's job with real processes now ends as `finished_diverged`.

**Limit.** If their aggregator restarts too, only clients that [repeat their reports](new-pause-loses-losses.md) restore them.

**Cost.** An aggregator keeps those reports for the length of the pause. A new leader takes them for recent check-ins when it counts the fleet.
