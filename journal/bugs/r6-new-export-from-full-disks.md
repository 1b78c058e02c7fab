# new: with full disks, an export failed and left the cluster without a leader

**Found by** a model tester who reviewed [the fix of C7](r6-C7-unrecorded-actions.md), with `export_with_full_disk_ends_leadership`.

**Cause.** Each signature committed an audit entry, also for a viewer, and a leader resigns when its write fails. Files' signatures had the same effect in 0.5.0.

**Fix.** The leader first asks the coordinators for their free space. If it or a majority is below the minimum reserve, it signs, logs the `audit` line, and commits the entry once there is space. A refusal would have prevented the export of a job before its deletion.
The first fix only logged the line. The remedies for full disks restart the node, so the entry now waits in a file of 128 KiB that was allocated at the start, and goes to whichever node leads.

**Limits.** The file's overwrite can fail on a copy-on-write file system, or if the disk was already full at the upgrade; the entry then waits in memory. A disk that fills between the check and the commit still causes a failover.

**Tests.** `test_export_from_full_disks_commits_nothing` in `tests/operations/test_signatures.py`, which now ignores the line of the later commit, and two in `test_audit_log.py`. The script passes.

**Cost.** One request to each coordinator per recorded signature, which waits 2 s for a silent one. After about 500 deferred signatures the leader refuses further ones.
