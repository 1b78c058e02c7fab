# New: a job is starved beside another if some clients fail only in it

**Found by** a model tester (`refused_updates_starve_job`). Two jobs each needed four of ten clients, and the updates of five exceeded the second job's `max_update_rms`.
After 420 s the first job was at version 212 and the second at 0. Alone, the second reached version 8 in 20 s. The fix of G2 did not cover this, and 0.5.0 stalls too.

**Cause.** `_plan_moves` in `coordinator/allocator.py` takes only a donor's surplus over its minimum, although the donor could use the receiver's silent clients. The receiver is then blocked, with growing backoffs.
Each commit also cleared a job's list of failed clients.

**Fix.** [Leases](r6-G2-leases.md), with their cost. The script passes. The rest of this page describes the earlier attempt.

**Failed attempt.** A job that could not otherwise reach its minimum exchanged its silent clients for those of a job in which they had not failed. The script passed, but the exchange [stalled healthy jobs](r6-new-exchange-takes-healthy-clients.md) and was reverted.
A job still remembers a failure until the client delivers,
or for 128 timeouts, and an idle client is offered to it last. Of the 252 choices of five failing clients, 48 have no commit within 600 s, and 10 none within 3,000 s. With the exchange each had one within 54 s.

| Rejected | Why |
|---|---|
| Exchange only as many clients as the minimum lacks | One client was tried per timeout, so some choices needed a retry, and 306 s |
| Give every silent client to a job with a free slot | A client with a slow first step would lose it, although no minimum needs that |
| Prefer clients that have delivered | Their updates already count in the open round, which needs other clients |

**Tests.** In `tests/coordinator/test_allocator.py`: all 252 choices, 50 random pairs of jobs, and clients that fail in both. The simplified job counted stalled clients towards its cohort, which the scheduler does not, so it declined every replacement. That is corrected.
`test_two_jobs_exchange_the_clients_that_fail_in_only_one` in `tests/deterministic/test_allocation.py` runs the real scheduler and clients.
