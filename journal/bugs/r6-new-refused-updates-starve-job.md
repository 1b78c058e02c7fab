# New: a job was starved beside another if some clients failed only in it

**Found by** a model tester (`refused_updates_starve_job`). Two jobs each needed four of ten clients, and the updates of five exceeded the second job's `max_update_rms`.
After 420 s the first job was at version 212 and the second at 0. Alone, the second reached version 8 in 20 s. The fix of G2 did not cover this, and 0.5.0 stalls too.

**Cause.** `_plan_moves` in `coordinator/allocator.py` took only a donor's surplus over its minimum, although the donor could use the receiver's silent clients. The receiver was then blocked, with growing backoffs.
Each commit also cleared a job's list of failed clients.

**Fix.** A job that cannot otherwise reach its minimum with untried clients exchanges its silent ones for those of a job in which they have not failed. A job remembers a failure until the client delivers,
or for 128 timeouts, and an idle client is offered to it last. Of the 252 choices of five failing clients, 48 had no commit within 600 s. Now each has one within 54 s.

| Rejected | Why |
|---|---|
| Exchange only as many clients as the minimum lacks | One client was tried per timeout, so some choices needed a retry, and 306 s |
| Give every silent client to a job with a free slot | A client with a slow first step would lose it, although no minimum needs that |
| Prefer clients that have delivered | Their updates already count in the open round, which needs other clients |

**Tests.** In `tests/coordinator/test_allocator.py`: all 252 choices, 50 random pairs of jobs, and clients that fail in both. The simplified job counted stalled clients towards its cohort, which the scheduler does not, so it declined every replacement. That is corrected.
`test_two_jobs_exchange_the_clients_that_fail_in_only_one` in `tests/deterministic/test_allocation.py` runs the real scheduler and clients. The script passes: the second job had version 6 after 100 s.

**Cost.** A client that hangs in every job can stall the donor for a timeout, once per 128. An exchange involves two jobs: minima that only a cycle through three could meet are served in turn.
