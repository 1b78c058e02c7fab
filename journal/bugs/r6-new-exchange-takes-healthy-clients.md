# New: a job whose clients were all silent took every client of a healthy job

**Found by** a model tester (`exchange_takes_healthy_jobs_clients`). Two jobs each needed four of eight clients. The steps of the one with priority 0.01 hung, and the one with priority 100 never committed again. 0.5.0 had no such stall.

**Cause.** The [exchange of silent clients](r6-new-refused-updates-starve-job.md) assumed that a donor loses nothing, and so compared no ranks. But a replacement is inside a load or a step, and must then load the donor's model.

**Fix.** The exchange is reverted, which reopens the smaller bug. A job still remembers its failed clients.

| Rejected, without an implementation | Why |
|---|---|
| Exchange only clients whose updates were refused | The donor is still below its minimum while they load its model, for 23 s in the script |
| Take the donor's client once the replacement is ready | It needs a move in two phases, and a donor with a full cohort declines the replacement |

**Test.** `test_a_job_whose_clients_are_all_silent_leaves_a_healthy_job_its_minimum` in `tests/coordinator/test_allocator.py`. A deterministic test that bounded the donor's commit gaps passed before the fix too, and was dropped.
The script passes in all four cases, with at most 3 s between the healthy job's commits.

**Cost.** The revert let a job starve again if clients failed only in it, and a stronger job still took a weaker one's minimum. No format changed. [Leases](r6-G2-leases.md) later fixed both, with the move in two phases.
