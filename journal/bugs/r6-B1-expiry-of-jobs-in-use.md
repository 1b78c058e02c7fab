# B1: expiry deleted jobs that were in use

**Found by** three model testers. With `retained_job_count`, `eval --federated --by` deleted its own baseline (`review/evaluation_deletes_its_baseline`), any submission
deleted an evaluation that had just ended (`replication/evaluation_result_expires_first`), and the first continuation after a restore deleted the other
interrupted jobs (`operator/continuation_after_restore_deletes_other_jobs`).

**Cause.** A job's record did not say which jobs it reads, or who had ended it. Evaluations were sorted before every training job.

**Fix.** A record has `source_versions`, `after_job_id`, `batch_id` and `is_interrupted`, and `list_expired_ids` decides from those alone. It spares what an unended job or a submission
in progress names. Such a job still counts, and no newer one goes in its place, so the rule deletes no training job that 0.5.0 kept. An interrupted job does not count until its continuation has ended:
released at the submission, four origins would displace the finished models. Evaluations have their own count, in which the jobs of one command count once, because `--by` submits up to 16.
The command polls all groups together, and prints each deletion.

A new leader derives the fields of older records from their descriptors and the audit log. Release 0.1.0 had no audit log, so its cancelled jobs all count as interrupted.

**Tests.** `tests/coordinator/test_job_references.py`. `test_an_expiry_is_printed_and_audited_and_its_submission_can_be_repeated` expected a continuation to delete its own origin, which is the bug.
It now continues the other job, with the same assertions. The repetition after an origin's expiry has a new test.

**Original scripts.** All three pass.

**Cost.** Disks hold the named and interrupted jobs, and that many evaluations, beyond the limit. The submission has the optional field `batch_id`.
