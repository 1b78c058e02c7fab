# New: a blob lease kept the space that a submission or a commit needed

**Found by** a model tester, with `lease_refuses_submission_after_deletion`. While a slow coordinator recovered under a lease, a submission deleted a surplus job and was then refused for lack of space, as was each retry.
It is a regression of [the leases](r6-new-recovery-slower-than-commits.md).

**Cause.** A lease ended only when the free space halved or fell below 256 MiB, whatever a writer needed. A commit larger than the free space could likewise fail at every attempt, because a failed write frees its partial file.

**Fix.** A need for space ends a replica's leases:

- A failed space check of a submission or an upload is repeated with `ends_leases`. If a lease kept blobs, the check waits up to 8 s for their deletion.
- At each record, a coordinator with a lease computes the reserve of the jobs' next commits. The lease ends when the free space falls below it, so before a write fails.
- A failed write of a blob or a record ends them too, for any need that the reserve omits.

**Rejected.** Counting leased blobs as free would start an upload before their deletion. Ending a lease only at ENOSPC would cost the leader its term.

**Tests.** `tests/coordinator/test_lease_space.py`, and the schedule of `lease_ignores_write_errors` in `tests/replication/test_slow_recovery.py`. Both simulate the free space of a large commit. The script passes.

**Cost.** One optional field each in `SpaceRequest` and `SpaceReply`, and a second query before a refusal. A model that fits in no case also ends the leases, and the slow replica then starts another pass.
A peer with less than the reserve grants no lasting lease.
