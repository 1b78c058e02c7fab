# new: a restore into a new cluster lost the revocations that only the aggregators had

**Found by** a model tester, with `move_ignores_aggregators_revocations`: an operator who was revoked after the backup was admitted again.

**Cause.** An aggregator ignored the chunks of another authority, and the backup did not say which authorities were its cluster's.

**Fix.** The record has the fingerprints of its authorities. A node offers stored chunks of other authorities without applying them. During a restore's collection the leader merges those
whose authority the record names, and warns about the others.

**Not covered.** A backup of 0.5.0 names no authority, so the leader then only warns. An authority that was added after the backup [needs an endorsement](r6-new-rotation-after-backup.md). A coordinator's copy of a single key holder's list does not return to key holders with a new authority.

**Tests.** `tests/revocations/test_new_cluster.py`. The script passes.

**Cost.** One record field, and one write after each change of the authorities.
