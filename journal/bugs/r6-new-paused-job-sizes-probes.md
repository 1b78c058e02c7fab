# A paused job's blocks set the size of every link probe

**Found by** a model tester of the core, with `paused_job_disables_link_probes`. All links failed the probe, so a dead one was never evicted, and a small job stalled.

**Cause.** The size came from all open rounds, and the timeout only from the running jobs with a measured period.

**Fix.** Both come from the same jobs.

**Test.** `test_probe_has_the_size_of_the_jobs_that_set_its_timeout` in `tests/deterministic/test_concurrent_jobs.py`. The script passes. **Cost:** one number per job in an exchange.
