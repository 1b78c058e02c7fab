# A backup without its record ignored the spare one

**Found by** a model tester of B3's fix, with `missing_backup_record_ignores_spare`. An empty cluster's next backup then overwrote the spare.

**Cause.** Only a corrupt record fell back to it. **Fix.** A missing one does too.

**Test.** `test_spare_record_replaces_a_missing_one` in `tests/operations/test_backup_faults.py`. `test_backup_without_its_record_keeps_its_blobs` now moves both records away. The script passes. **Cost:** none.
