# G5: spool quotas assumed that every job uploads

**Found by** model testers, with `stress/two_jobs_stall_on_spool_for_one_update` and `review/paused_job_takes_spool_quota`.

**Cause.** Every job with open rounds got an equal share, also if it was paused, had no clients, or if the share held no update.

**Fix.** `assign_quotas` divides the spool among the jobs that run and have had a request or a deadline in the last minute, and only among as many as get one update's space each. The others may use what those leave.
Jobs take turns by the age of their oldest round. A fixed order of priority would let a job that cannot commit take the space back whenever its clients resend.
My first version compared a share with the scheme's smallest update, which a plain job's clients need not send, so it now also uses the last refused size.

**Tests.** The last two of `tests/aggregator/test_concurrent_jobs.py`. Both scripts pass.

**Cost.** On a full spool, a paused or idle job loses its uploads to a running one, and its clients send them again.
