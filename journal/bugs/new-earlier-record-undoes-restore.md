# A backup's record, copied into a running replica, undid the restore

**Found by** a model reviewer of [the guard against copies](new-directory-replaced-under-a-replica.md). A single coordinator exited, and its next start lacked every version since the restore.

**Cause.** The guard recognised an earlier record of the replica's own history only by an equal lineage id, and a restore changes that id.

**Fix.** A record of an earlier lineage is overwritten if the replica's history includes it, which is the rule of recovery. The replica still exits for one that is later than the backup or
on another branch, because that may be the only copy. It also exits for a record of 0.3.0, whose empty lineage id identifies no cluster.

**Test.** `record_from_before_a_restore_is_overwritten_only_if_the_backup_includes_it` in `tests/replication/test_replaced_directory.py`: three of five cases fail without the fix.

**Cost.** Copying the former `data` into a running replica does not reliably undo a restore: its record can be overwritten, although a tester's copy with `tar` still undid one. The documented procedure stops the coordinators first.
