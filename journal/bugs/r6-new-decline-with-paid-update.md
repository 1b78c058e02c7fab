# New: a client declines a job whose open round has its last paid update (open)

**Found by** a model tester of the [allocator](r6-G2-leases.md). In `moved_private_clients_never_resend`, a priority 100 job takes three clients that have delivered to a private evaluation, and then their aggregator restarts.
The clients did not send their stored updates again in the 120 s observed after that job's cancellation. By the code, this lasts an hour. Without the restart the evaluation ends. Each case ran once.

**Cause.** `describe_inactive_job` stores a job as declined if the budget is exhausted, although the paid round is open. The allocator then does not invite the client to it.
The aggregator's `has_open_paid_round` covers only the job that a check-in describes.

**Failed attempt.** Storing no decline while the job has an uncommitted update. `--stop-after-job` uses the same field to choose the jobs that it awaits, so the client no longer exited when its other job ended.
`test_an_open_job_with_an_exhausted_budget_does_not_delay_the_exit_of_stop_after_job` fails with that change.

**Not tried.** A separate field in the client's record. An inactive job receives no manifests, and a first contact has no budget report, so the leader could invite an exhausted client repeatedly while the round is open.

**Test.** `test_a_job_with_a_paid_update_of_an_open_round_is_not_declined` is the expected failure.
By its code, the JavaScript client lacks this bug: it refuses for its budget only when the job has no uncommitted upload.
