# new: with full disks, an export failed and left the cluster without a leader

**Found by** a model tester who reviewed [the fix of C7](r6-C7-unrecorded-actions.md), with `export_with_full_disk_ends_leadership`.

**Cause.** Each signature committed an audit entry, also for a viewer, and a leader resigns when its write fails. Files' signatures had the same effect in 0.5.0.

**Fix.** The leader first asks the coordinators for their free space. If it or a majority is below the minimum reserve, it signs and only logs the `audit` line. A refusal would have prevented the export of a job before its deletion.

**Open.** `cluster audit-log` lacks such a signature. A disk that fills between the check and the commit still causes a failover.

**Tests.** `test_export_from_full_disks_commits_nothing` in `tests/operations/test_signatures.py`, and an expected failure in `test_audit_log.py`. The script passes.

**Cost.** One request to each coordinator per recorded signature, which waits 2 s for a silent one.
