# B3: one flipped bit in a backup prevented the restore of every job

**Found by** a model tester of suspected losses, with `losses/corrupt_backup_blob_blocks_all_jobs`. A blob that is damaged on every coordinator likewise blocked all backups.

**Cause.** The first error ended the copy, and every job depends on the record and on one index blob.

**Fix.** Both commands copy everything else, name what each job lacks, and exit with 1. A job ends before a damaged manifest, and is left out without its descriptor. A backup is left unchanged if the damaged update lacks one of its jobs or versions.
`.spare` holds a second copy of the record and the index blobs.

My first plan kept the reference to the damaged blob, as a running replica does. But an empty replica accepts no record with a blob that it cannot obtain, so the other two would never have joined.

**Tests.** The last two of `tests/operations/test_backup_faults.py`. The script passes. `test_corrupt_backup_restores_no_record` asserted the bug, and now damages both copies of the index.
The read error of `test_read_error_does_not_let_another_history_replace_the_backup` now also hits the spare copy.

**Cost.** A backup holds its index blobs twice. Earlier backups gain `.spare` at their next update.
