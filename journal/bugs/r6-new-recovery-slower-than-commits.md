# New: a replica that was slower than the commits did not rejoin

**Found by** a model tester, with `slow_recovery`: six jobs with rounds of about a second, and a delayed `fsync` on one coordinator, which is restarted.
At 100 ms it followed after about 10 s. At 300 ms it was still recovering after 90 s, and two passes had failed with "cannot obtain blob". Meanwhile three coordinators tolerated no further failure.

**Cause.** Recovery copies one record with all its blobs. The peers deleted a blob within 2 s of the commit that released it, so a long pass failed, and the next started from a later record.

**Fix.** After a failed pass, the query that returns a record starts a lease on that record's blobs, which the copying replica renews every 3 s. That pass then suffices at any speed, and the replica counts in majorities again.
A lease covers no later record's blob. It ends 15 s after its last renewal, or when the peer's free space halves or falls below 256 MiB, or when [its space is needed](r6-new-lease-takes-needed-space.md). It only postpones deletion: the rules for storing a record are unchanged.

A recovering replica is excluded after 2 s, so the copied record often excludes it, and the Accepts of its readmission lose their blobs in the same way.
After 10 to 20 s it therefore copies the leader's record under a lease, as a delayed Accept. It refuses that epoch's other Accepts meanwhile, whose downloads would compete with the copy.

**Rejected.** More parallel downloads only move the threshold. Recovery without the blobs would count a disk that lacks committed data. Slowing the commits would let one disk set every job's pace.
So a replica that stores less than the jobs add stays behind, as `replica_behind` says, and after another failure commits wait until it has caught up.

**Failed attempt.** A lease in the first pass postponed deletions after every start, and two tests of `tests/deterministic/test_sites.py` failed with it: the loss of the leader's site with `hang_fsync-5`,
and the probe of slow aggregators with seed 2. No replica recovers slowly in them, so a shifted schedule is the likely cause. Seed 4 then exceeded its limit by 2% (32.7 s) while an idle timer of the readmission ran on every replica.

Those tests are close to their limits: in 16 runs with seeds 0 to 7, the longest period was 26.5 to 30.2 s, against 32 s, and every update counted. On the failing schedule of seed 2 (commit d21848b5), two aggregators were evicted
before their first answer, and the round closed with 8 of 12 updates, before their clients had sent them again. That costs work, and changes no answer. Restarting the wait at that eviction delayed the commit by 1.9 s and gained no update, so it was not kept.

**Open.** Key holders grant no lease, because their blobs hold mask seeds, whose deletion must not wait for a slow disk. `test_slow_key_holder_recovers` is expected to fail. A peer that is short of space behaves likewise.

**Tests.** `tests/replication/test_slow_recovery.py` kills the leader or the other follower once the slow replica follows. Its schedules catch six planted variants: a recovery that skips deleted blobs,
a copy of the readmission that ignores a later promise, and leases that never expire, or keep later blobs, secret blobs or blobs on a nearly full disk. The simulated garbage collector now returns to a leased blob.
The first pass fails because the peers delete its blobs, and the schedules check the disk, not `is_blob_needed`.

**Cost.** Two optional fields in `Query`. While a replica copies under a lease, and for 15 s afterwards, its peers keep the released blobs of one record.
