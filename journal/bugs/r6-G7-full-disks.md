# G7: full disks of unequal size never recovered

**Found by** a model tester (`replication/replica_with_expired_jobs_never_rejoins`, `replication/full_disks_never_expire_jobs`). The runbook's remedy left the smaller disks `recovering` with ENOSPC.

**Causes.** A replica downloaded a record's blobs before it released the old ones. The leader with space stored a record that no majority had room for, which every recovery then had to copy. Expiry tested only the leader's disk.

**Fix.** After ENOSPC a replica asks its peers which of its blobs their record does not reference. If that record is committed, later and of the same history, the collector deletes them. The peer names them, because a full disk
cannot store the index blobs. An earlier record that arrives late must download them again. Followers report their free space, and when it is low a majority downloads the blobs before the leader stores the record.
A new leader expires jobs if any coordinator is full.

**Failed attempts.** The blobs of the previous attempt, and prefetched ones, at first kept their protection, and the simulation showed a disk that stayed full.
Measuring all added blobs before every write added disk operations, and `slow_to_other_sites` in `deterministic/test_sites.py` then had a round of 33.6 s for a limit of 32 s. Only a write with low space does so now.
Discarding an uncommitted record was rejected. A replica that has recovered a committed record does not know that it is committed, so one later rollback of another disk would lose an announced version.

**Still open.** If other data fills the followers' disks during a write, or a cluster of 0.5.0 is already in that state, a restarted follower needs space for that record.
`test_follower_restarts_beside_an_uncommitted_record_that_does_not_fit` is expected to fail.
Sending every write's blobs to a majority before the leader stores the record made that test pass. It adds a round trip to every write with a blob and ends the staggering, so three tests of `test_distant_peers.py` and `test_staggered_commit.py` failed,
and it does not help a cluster that is already in that state. It was not kept. An election without the leader would drop the record safely, but needs two followers that can write a promise and have not restarted.

**Tests.** `tests/replication/test_full_disks.py`, with four weaker rules that the simulation catches, and `test_follower_with_a_full_disk_deletes_expired_blobs_before_it_downloads`.
The simulation's invariant that a record has all its blobs needs one exception, since the fix deletes some. At first it only required that a majority had once stored a later record, and the disk counted as intact.
Now the disk must have refused a write, that record must be known as committed, and at every later check all but a minority of the undamaged disks must hold a later record without the blob. The disk no longer counts as repaired or converged.
A fifth weaker rule, deletion on a disk with space, passed the first form and fails this one. 300 random seeds deleted 248 such blobs, without a violation. Both scripts pass.

**Cost.** A full replica's outdated record lacks blobs until it has caught up, so it is no source for an offline backup. A write takes one more round trip while followers have less than 64 MiB plus eight times its master copies and sums.
Replies between replicas have two new fields.
