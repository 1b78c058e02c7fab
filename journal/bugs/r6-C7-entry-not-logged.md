# C7: an audit entry that a successor committed was in no coordinator's log

**Found by** a model tester, with `access/audit_entry_missing_from_logs`.

**Cause.** Only the writer logged an entry, after its write had returned.

**Fix.** Each record has the number of entries that it added, and every new leader logs those. A line has the entry's `index`.

**Tests.** `test_next_leader_logs_the_entries_of_the_last_write` in `tests/operations/test_audit_log.py`. The script passes.

`test_leader_logs_the_audit_entry_of_a_restore_once` now compares the lines by index, and still requires the restore once.

**Cost.** A failover can repeat lines.
