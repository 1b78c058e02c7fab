# New: a replacement joined without the intact blobs below a lost index blob

**Found by** a model tester (`replacement_omits_blobs_below_lost_index`). One segment of a job's `permanent_blobs` was corrupt on all three coordinators. Each replaced disk joined without the blobs that only this segment lists,
and status showed `Restart: safe`. After three replacements the job was lost, although a backup of any former disk would have rebuilt the segment.

**Cause.** A regression of [the fix for a lost blob](r6-new-replacement-never-joins-with-lost-blob.md). It excused every lost blob that a committed record references, but a replica cannot list the children of an index blob that it has not read.

**Fix.** An unread index blob is never excused, so the replica stores no such record until the index is back. The rule is in `Replica`, so it also covers the key holders' ledger root, which has no test of its own.
While a voter lacks an index blob, status shows `Restart: not safe`, and `blob_lost` says to replace no disk.

**Tests.** `test_empty_replica_waits_for_a_lost_index_and_no_restart_is_safe` in `tests/replication/test_lost_blobs.py`. The index case of the lagging follower's test there had asserted the faulty behaviour, and now asserts that the follower does not catch up.

The script now stops at its wait for `Restart: safe`. A copy without that condition passes: the replacement does not join.

**Cost.** A replacement or a lagging follower waits until the index is rewritten from memory or copied back, or the cluster is restored. A replica's status has the new field `has_missing_index`.
