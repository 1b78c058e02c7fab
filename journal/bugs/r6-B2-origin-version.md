# B2: a continuation of a running job started from an early version

**Found by** model testers. `job submit --from JOB` waited for the job's end, and then started from version 2 of 12 (`review/continuation_drops_later_versions`).
Its repetition with an idempotency key was refused (`replication/repeated_continuation_is_refused`). The runbook's remedy for a small fleet queued a job behind
one that could never end (`operator/runbook_continuation_never_starts`).

**Cause.** The command line resolved the version before it sent the request, so a repetition named another version, or failed on an expired origin.

**Fix.** The request has the reference as written. The leader looks up the key first, and compares a version only if the request has one. It now compares `after_job_id` too.
A reference without a version is refused until its job has ended, with the three remedies. `job validate --from` asks the leader instead of repeating the plan, so a viewer may now check a submission without a model.
`submit`, `validate` and `status` print the origin. The runbook says to cancel first.

Resolving the version at the start was rejected. The descriptor and manifest 0 fix the first version at the submission, and neither may change.

**Tests.** `tests/coordinator/test_job_references.py`. `test_validation_refuses_what_a_submission_refuses` now validates `first@0`, the version that it submits.

**Original scripts.** The first and third pass. The second exits with 2, because its first submission is now refused. A copy that names `JOB@1` while the origin runs, and omits the version once it has ended, passes.

**Cost.** A program that queues `--from` a running job must wait for it, or name a version. `JobStatus` has the new field `origin`.

## Continuations that 0.5.0 queued

A model tester found that they still started from the early version after the upgrade (`upgrade_starts_queued_continuation_early`).

The stored job cannot show whether its user wrote `@VERSION`: the command line of 0.5.0 sent the same request for both. Commit times do not settle it either, because the origin could commit between the command's lookup and the submission.
The descriptor cannot change, and a cancellation would harm an explicit version. So a job that 0.5.0 queued behind its origin leaves the queue paused, with the reason `unconfirmed_origin`, unless it starts from the origin's last version.
A continuation of such a job's version 0 pauses too. `cluster status` reports it. `job resume` confirms the version, and a new `--from JOB` takes the last one.

The printed remedy at first always named the origin, also one that ended at version 0 and so has only the early version (`unconfirmed_origin_remedy_keeps_early_version`, by a model tester).
It now states which version that is, and names the origin's replacement, or else the nearest job that trained. That script passes.

**Tests.** `tests/upgrade/test_queued_continuations.py`. The archive of `test_release_0_5_0.py` has such a job, so that test now asserts the pause and resumes it. The script passes.

**Cost.** An explicit early version that 0.5.0 queued needs one `job resume`. The record has one more field.
