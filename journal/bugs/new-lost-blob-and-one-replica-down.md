# With a lost blob, one stopped follower halted the service

**Found by** a model tester of the core, as a variant of [the lost blob that discarded a record](A11-lost-blob-discards-record.md). After one patch of an ended job was deleted everywhere, any stop of a follower left no leader.

**Cause.** Each commit first fetched every blob that the disk lacked. A blob counts as lost only if all peers answer 404, so an unreachable one failed the write.

**Fix.** A commit waits only for the blobs that it adds. The backfill fetches the others, as it already did. Recovery skips a blob that its own record
already lacked once a majority has denied it. At first it needed every peer's answer, so that no restarted replica of five recovered while one was down.

**First attempt.** Skipping the fetch only if the replica knew its record to be committed. A follower that had missed one confirmation would have halted as before.

**Test.** `lost_blob_and_an_unreachable_peer_do_not_stop_the_commits` in `tests/replication/test_service.py` loses the leadership without the fix, for a blob and for an index. `replica_recovers_beside_a_lost_blob...` in `test_blob_repair.py` stayed in recovery. The testers' scripts pass.

**Cost.** A disk that has just lost a blob may acknowledge a commit before the backfill has replaced it. It counts as damaged until then, as before.
