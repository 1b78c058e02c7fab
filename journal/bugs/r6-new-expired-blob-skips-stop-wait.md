# A request about an expired job made an aggregator report a fault, and stop without its commit

**Found by** a model tester of the core, with `expired_job_request_skips_stop_wait`.

**Cause.** A 404 from the coordinators counted as a failure to reach them.

**Fix.** A coordinator's 404 shows that requests get through, so it sets no problem. The client gets 503 until the next lookup of the job, within a minute, and then 403.

**Test.** `test_blob_that_every_coordinator_denies_is_no_problem_of_the_aggregator` in `tests/aggregator/test_many_jobs.py`. The script passes. **Cost:** none.
