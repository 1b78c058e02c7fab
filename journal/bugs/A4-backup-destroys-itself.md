# A4: a backup destroyed itself

**Found by** model testers of operations and of durability. After an empty start, the next backup deleted every job and printed "Saved". Two overlapping runs left a backup that did
not restore. The backup of a follower with a full disk kept succeeding.

**Cause.** The only guard compared positions, which [any younger cluster wins](A1-younger-history-overwrites.md). There was no lock, and the source was compared only with itself.

**Fix.** The source's lineage must include the backup, and its state must have each saved version or have expired that job. The second test covers backups of earlier releases, and a single
coordinator that was rolled back. A backup holds an exclusive lock, and a restore a shared one. A backup first asks all coordinators what they have committed, waits up to 15 s for its source
to have that, and otherwise saves what there is and fails. If no peer serves that history, it warns.

**Tests.** In `tests/operations/test_backup.py`, on 4d3e2e4 the other history replaces the backup, the restore after overlapping runs lacks a blob, and the outdated source raises nothing.
**Original scripts:** `backup_erased_by_empty_cluster` (also `--three`), `overlapping_backups_corrupt` and `backup_of_outdated_follower_succeeds` pass.

**Cost.** A backup reads its previous state, uses the node's credentials, and waits 3 s for a peer that hangs. After the restore of an older backup, a newer one is refused as a target.
