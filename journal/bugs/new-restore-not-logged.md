# A restore's audit entry never reached the log

**Found by** reading. Operators who ship the leader's `audit` lines saw every action but a restore.

**Cause.** A leader logged the entries of its own transitions, and `cluster restore` writes its entry offline.

**Fix.** The state counts such entries, and the first leader logs them with its first write.

**Test.** `leader_logs_the_audit_entry_of_a_restore_once` in `tests/key_holder/test_key_deletion.py`: the line was missing.

**Cost.** One write after a restore, and an optional field.
