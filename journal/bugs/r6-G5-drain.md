# G5: `cluster drain` returned too early or never

**Found by** model testers, with `review/paused_job_ends_drain_early` and `leads/drain_waits_for_starved_job`.

**Cause.** It returned if any job was paused, and otherwise waited without a limit.

**Fix.** An aggregator's health lists the jobs whose uploads it holds. The command returns once each of those is paused, is overdue for lack of clients, or is ten minutes overdue, and names them.

**Test.** `test_drain_waits_for_a_running_job_beside_a_paused_one_but_not_for_a_starved_one` in `tests/deterministic/test_concurrent_jobs.py`. `test_eviction.py` expects the new sentence. Both scripts pass.

**Cost.** One field in `cluster status --json`.
