# New: a suspension below 1.25 s sends zeros at the full cost (open)

**Found by** a model, as a lead from [the heartbeat's threshold](r6-new-suspension-races-with-collection.md), and reproduced with `short_suspension_sends_paid_zeros`.
In private rounds of 2 s, a SIGSTOP of 0.9 s after 85% of the round emptied 17 of 33 updates. After 30% of the round it emptied 0 of 33. The script still fails.

**Cause.** The last step resumes after the collection time. The heartbeat does not report so short a gap, so the grace is not repeated.
The grace has a margin that grows with the longest step, so this mostly affects fast steps.

| Attempt | Result |
|---|---|
| Add 1.25 s to every grace | The script passes, with 0 of 30, and no time depends on a chat. But every upload is 1.25 s later. Rounds of 0.5 s took 1.30 s instead of 0.70 s, and rounds of 2 s without overlap 4.08 s instead of 2.99 s; with overlap they kept 2.05 s. That time is also lost for hiding a transfer, on every device in every round, to save one round of a suspended one. Not kept |
| A lower threshold | With 64 busy threads on its core, the heartbeat was at most 22 ms late. But a limiter of processor use, or paging, stops the whole process because of the trainer's load. A lower threshold lets more of those stops move the upload by a whole grace. Rejected |
| Wait for the late step, or skip the round | Both show a step that a chat has made late |

**Not built.** On Linux, `epoll_wait` with all signals blocked fails with EINTR after a stop, which an experiment confirmed for a SIGSTOP of 0.1 s. That needs no threshold, but a limiter's stops cause it too,
macOS has no equivalent, and the collection would have to wait for the heartbeat's next wake-up.

**Test.** The `short` cases of `test_step_that_resumes_near_the_collection_time_is_collected` are expected to fail.
