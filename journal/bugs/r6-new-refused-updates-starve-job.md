# New: a job is starved beside another if some clients fail only in it (open)

**Found by** a model tester (`refused_updates_starve_job`). Two jobs each needed four of ten clients, and the updates of five exceeded the second job's `max_update_rms`.
After 420 s the first job was at version 212 and the second at 0. Alone, the second reached version 8 in 20 s. The fix of G2 does not cover this, and 0.5.0 stalls too.

**Cause.** `_plan_moves` in `coordinator/allocator.py` takes only a donor's surplus over its minimum, although the donor could use the receiver's silent clients in exchange. The receiver is then blocked, with growing backoffs.
A retry takes only the minimum and does not prefer clients that have delivered, and a blocked job keeps its silent clients.

**Not fixed.** No fix was attempted, and the script was not run again. The tester suggests counting the receiver's silent clients as supply of a donor in which they have not failed, and preferring clients whose updates have counted.

**Tests.** `test_a_job_commits_although_half_of_the_clients_fail_only_in_it` in `tests/coordinator/test_allocator.py` passes for the job alone, and is expected to fail beside another. It runs the allocator above simplified jobs.
The result depends on which five clients fail: of the 252 choices, 48 had no commit within 600 s, and 10 none within 3,000 s. The test uses one of those 10.
