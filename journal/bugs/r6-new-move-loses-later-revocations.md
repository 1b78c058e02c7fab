# new: a restore into a new cluster lost the revocations that only the aggregators had

**Found by** a model tester, with `move_ignores_aggregators_revocations`: an operator who was revoked after the backup was admitted again.

**Cause.** An aggregator ignored the chunks of another authority, and the backup did not say which authorities were its cluster's.

**Fix.** The record has the fingerprints of its authorities. A node offers stored chunks of other authorities without applying them. During a restore's collection the leader merges those
whose authority the record names, and warns about the others.

**Not covered.** A backup of 0.5.0 names no authority, so the leader then only warns. An authority that was added after the backup [needs an endorsement](r6-new-rotation-after-backup.md). A coordinator's copy of a single key holder's list does not return to key holders with a new authority.

**Tests.** `tests/revocations/test_new_cluster.py`. The script passes.

**Cost.** One record field, and one write after each change of the authorities.

## An aggregator that joins later

**Found by** two model testers, with `new_cluster_ignores_drained_aggregators_revocation` and `late_aggregator_loses_revocation_after_rotation`. The guarantees say that its revocations apply once it joins. They did not, if another authority had signed them.

**Cause.** The leader fetched other authorities' chunks only until the awaited aggregators had answered.

**Fix.** The record lists the aggregators that have answered since the last restore, and each other one has its own collection when it joins.

**Rejected.** Accepting those chunks at any time, which would let a stolen, retired authority revoke for ever.

**Test.** `test_an_aggregator_that_joins_after_the_restore_returns_its_chunks`. Both scripts pass.

**Cost.** One record field, and one write per aggregator after a restore.
