# C7: the audit log named only the first and the last entry of a long revocation

**Found by** a model tester, with `access/audit_log_omits_revoked_subjects`.

**Cause.** More than 100 entries were summarised, to keep the log small.

**Fix.** The summary stores their indexes in the list of revocations, which only grows. Replies and log lines expand them to `targets`. Summaries of earlier releases have no indexes.

**Tests.** `test_long_revocation_names_every_entry` in `tests/operations/test_audit_log.py`. The script passes.

**Cost.** One log line per 200 entries, and a longer `audit-log --json`.
