# G7: a submission that was refused for space deleted no surplus job

**Found by** a model tester (`replication/refused_submission_never_expires_jobs`). With `retained_job_count` set, the same refusal came every time.

**Cause.** A submission deleted jobs only in its own record, after the checks of space.

**Fix.** The check counts the surplus jobs' blobs as free, and deletes nothing, so `validate` has no effect and a model that cannot fit deletes no job. An upload or a submission that lacks space commits the deletion first,
by the usual rule, and waits up to 8 s for the collectors. The new job's `expired_job_ids`, or the refusal, names those jobs. After a failover in between, only the audit log does.
Expiry at every takeover was rejected: no command would print it, and a failover could delete a baseline between two submissions of one evaluation.

**Tests.** `test_a_model_that_needs_the_space_of_surplus_jobs_deletes_them_first` in `tests/coordinator/test_retention.py`. A stub of `require_cluster_space` in `test_submission.py` got the new parameter. The script passes.

**Cost.** A submission that is refused or abandoned after its upload may have deleted surplus jobs.
