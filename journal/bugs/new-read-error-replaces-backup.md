# A read error let another history replace a backup

**Found by** a model reviewer, in a search for read errors that count as corruption. A rolled-back coordinator's backup deleted a job that only the earlier backup held.

**Cause.** An update skips the comparison of jobs if the backup's own state is corrupt, in order to repair it. It also skipped it after `EIO`.

**Fix.** After a read error, the command fails and leaves the backup unchanged.

**Test.** `test_read_error_does_not_let_another_history_replace_the_backup` in `tests/operations/test_backup.py` fails without the fix.

**Cost.** A backup whose state is permanently unreadable is no longer repaired in place. It needs a new directory.
