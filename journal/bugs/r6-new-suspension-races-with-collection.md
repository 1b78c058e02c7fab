# New: a suspension that ended near the collection time sent zeros at the full cost

**Found by** a model tester, with `suspended_round_sends_paid_zeros`. Of 60 private rounds that were 90% suspended, 4 to 8 were not skipped. After a late suspension, 74 of 102 discarded their steps.

**Causes.** The skip read the heartbeat's record, which that thread writes only once it has resumed. A busy trainer delays the event loop, so its load could decide the race, and with it a charge: a privacy leak.
The tester saw 3 of 120 charged rounds with busy steps and 12 of 120 with sleeping ones, under different loads of the machine.
Also, the last step got a second grace only if a timer was over 1 s late.

**Fix.** The heartbeat publishes each wake-up, and the reader counts the gap since the last one. So the result is the same whichever thread resumes first.
The grace starts no earlier than the end of the heartbeat's latest pause, and is repeated at most twice, as before.

**Tests.** `test_suspension_counts_once_whether_or_not_the_heartbeat_has_resumed` and `test_step_that_resumes_near_the_collection_time_is_collected`.
The script passes: 0 of 54 rounds, and 0 of 102 with `--late`. The comparison of busy and sleeping steps was not repeated.

**Cost.** An upload starts up to one grace after such a suspension.

**What remains.** The heartbeat detects [no gap below 1.25 s](r6-new-short-suspension.md), and the system's scheduling latency counts towards that threshold.

## A job without noise

It ran no heartbeat, so with `round_seconds` it still lost such a round's steps. Now every job with a schedule runs one, at the cost of that thread.
The `plain` cases of `test_step_that_resumes_near_the_collection_time_is_collected` show it, on a virtual clock. No script repeats it with real processes.
The tests' `suspend_process` now records a pause only if a heartbeat runs and would detect it.
