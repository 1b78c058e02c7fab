# C2: a submission had effects before its checks

**Found by** model testers of privacy, stress, the core and the operator's tools. Refused submissions evicted the keys of queued jobs. A model that
did not fit filled every disk. Retries got a false 409 or 404, or waited 30 minutes for a frozen leader.

**Cause.** The key was registered and the blobs were stored first, and the id and the queue were checked last. Nothing checked the space.

**Fix.**

- The order is: repetition, queue, settings, policy, space; then the model's replication; then, under one lock and shielded from a disconnect,
  the checks again, the key and the record. The client asks for the checks before it uploads (`/operator/v1/submission-checks`).
- The space check asks every coordinator. Each `PUT` checks the leader's again, and `ENOSPC` is a final 409.
- A descriptor has a nonce, so a key that is bound to another descriptor belongs to a dead attempt. The leader confirms its epoch, has that key deleted,
  and takes a new one. Letting a registration replace the descriptor would have let a deposed leader unbind a committed job.
- During a transfer the client polls that node's status, and moves on after 10 s of silence. Its 30 s of retries start again with each staged blob.
- Each upload renews the pins of its subject's earlier blobs, so staging may last a day. A refusal cuts them to 120 s. Followers keep prefetched blobs for
  120 s after the leader's last request.
- `undrain` refuses an unknown name, and `drain` can be repeated after the aggregator has stopped.

**The same mistake elsewhere:** [commands that applied twice](new-retried-commands.md).

**Tests.** `tests/coordinator/test_submission.py`, and `prefetched_blobs_that_no_record_references_are_deleted` in `tests/replication/test_service.py`.
On 4d3e2e4 they fail, except that of concurrent copies, and that of `find_space_shortage`, which is new.

**Original scripts.** All five pass, also `--three`, and a copy of `repeated-submission-origin-expired` that sets `retained_job_count = 10`.

**Cost.** A job is planned up to three times, and its model is hashed once more. A model is refused if the running job's remaining patches fit without it, and not with it.
Beyond the next 16, they count with the mean size of the latest 16. A disk that is too small for them anyway cannot reserve them all, or an open-ended job would block every submission.
It first reserved only the next 16, so one model could halt a job that had space for thousands of rounds. The models of all queued jobs may now take a quarter of it; shared blobs count once per job.
`a_model_may_not_take_the_space_of_the_current_jobs_later_patches` was accepted with a reserve of 16 patches, in all three cases that it refuses.
