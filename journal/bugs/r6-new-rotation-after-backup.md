# New: a restore lost the later revocations if `certificate` was rotated after the backup

**Found by** a model tester of the operator's tools, with `restore_after_rotation_loses_revocation`. A revoked operator got 200 after the restore, although an aggregator's disk had the entry. Status showed no problem.

**Cause.** After `activate`, the leader signs every chunk of the list under the new authority. Neither the backup nor the cluster directory that was saved with it knows that one, so the restored leader rejected the chunks.

**Fix.** `rotate certificate add` signs the new authority's fingerprint under the previous authority. Every chunk carries these endorsements, and during a restore's collection the leader follows them back to an authority that it knows.
The thief of a former authority's key gains nothing, because that collection already accepted its chunks.

A second model tester found the same loss at a single key holder that was replaced from an earlier directory (`key_holder_loses_revocation_after_rotation`), where the coordinator then deleted its rejected copy.
So every leader accepts, at any time, a chunk whose endorsements lead to a current authority.

A third found two remainders. An empty coordinator never fetched the chunks that an aggregator holds as foreign (`empty_coordinator_ignores_endorsed_revocations`), so a leader now always does.
A coordinator silently deleted a copy under a retired authority (`retired_authority_deletes_revocation_copy`). It now keeps it and logs a warning, as a leader does. Such a chunk still does not apply, because that authority may be stolen.

**Rejected.** Accepting any chunk during the collection: one aggregator, or the disk of an unrelated cluster, could then revoke every user and node.

**Tests.** `tests/revocations/test_new_cluster.py` has one for each case, and `test_only_the_previous_authority_can_endorse_a_chunk_s_authority` tries forgeries. The first three scripts pass, the first also with `--new-cluster`. The last still exits with 1: it expects the retired authority's chunk to apply, after a rotation that omits the documented restart after each step.

**Not covered.** A rotation whose `add` ran under 0.5.0 has no endorsement. The upgrade's second backup names that authority.

**Cost.** An optional field in `authority.toml`, `credentials.toml` and each chunk, with one signature per rotation. After a move to a new cluster, each leader fetches the former cluster's chunks once.
