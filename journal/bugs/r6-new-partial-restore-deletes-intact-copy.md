# A partial restore replaced an intact replica or backup

**Found by** a model tester of B3's fix, with `partial_restore_overwrites_intact_replica` and `backup_after_partial_restore_deletes_intact_job`. Both were regressions of that fix.

**Cause.** The reduced state claimed the backup's whole position, so it seemed to include a surviving replica's data and every other backup. A left-out job looked expired.

**Fix.** A restore that lacks anything starts a lineage that includes no other. A survivor then halts with `restore_conflict`, and an existing backup is left unchanged. A backup of a damaged source stores its losses, so its restore does the same, and names them.
Listing the lost digests in the state, as one report suggests, would have protected backups but not replicas.

**Test.** `test_partial_restore_replaces_neither_an_intact_backup_nor_an_intact_replica` in `tests/operations/test_backup_faults.py`. Both scripts pass.

**Cost.** After a partial restore, backups need a new directory.
