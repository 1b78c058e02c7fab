# New: status called a restart safe that then waited for an excluded coordinator

**Found by** a model tester, with `restart_with_lost_blob_halts_commits`. One coordinator was excluded, and a patch was corrupt on the other two. Status showed `Restart: safe`, and after a restart no leader was elected until the third returned.

**Cause.** Recovery proceeds without a blob only if a majority of the replicas, itself not counted, report it absent. `list_unsafe_restart_ids` considered only missing index blobs.

**Fix.** While a voter has `possible_holder_ids`, status shows `Restart: not safe` for all voters. Recovery is unchanged, so a crash in that state still waits for the third coordinator or a copy of the blob.

**Tests.** `test_no_restart_is_safe_while_only_an_excluded_replica_may_have_a_blob` in `tests/replication/test_lost_blobs.py`. The script passes.

**Cost.** With five replicas and one down, status also advises against a restart that three denials would let recover.
