# A volume that was mounted under a running replica was erased

**Found by** a model tester of the core. All nodes started before their volumes were mounted, and founded an empty lineage. Ten seconds after the mount, every job, version and budget on the volumes was gone, and status
said "No problems". Undoing a restore by moving the former `data` directories back did the same, since the manual did not say to stop the nodes.

**Cause.** [Lineages](A1-younger-history-overwrites.md) are compared only in recovery. A running replica opens its files by path, took the other record for damage and rewrote it, and then collected the other blobs as garbage.

**Fix.** A replica notes its directory's device and inode. It compares them before each write of a state file and each deletion, and twice a second. After a change it writes nothing more and exits, so the next start recovers from the new data.

**Rejected.** Refusing only to repair a record of another lineage: the next commit would overwrite it, and so would an older snapshot's replica in the same lineage. Paths below `/proc/self/fd` would close the microseconds between
the check and a write's `open`, but every message and etcd would get them. A write that has opened its temporary file fails at the rename.

A second tester moved the content instead, as on a mount point. The replica now also compares the inode of `lock`, which moves with it.

**Copies,** and moves across file systems, keep both inodes or change `lock` last, so they were still taken for damage. Four mechanisms destroyed or could destroy them:

| Mechanism | Now |
|---|---|
| A commit or a repair overwrote the record | Just before its rename, each write reads the file. An intact record that this process neither loaded nor wrote stops the replica |
| The garbage collector deleted blobs that arrived before their record | It deletes only blobs that existed at the start, or that this process wrote or referenced |
| The scrubber deleted a live blob that `cp` was overwriting with the same bytes | A file that grows while it is hashed is hashed again |
| systemd restarts the node after 1 s, on half of the copy | The node exits only after 3 s without a new or resized file |

An earlier record of the replica's own history is still overwritten: a single replica that exited for it would lose announced versions. So is a corrupt one.
Keeping every replaced file was rejected, because key holders must delete keys and seeds, and the cluster would go on with the data that the operator meant to replace.
[Slow copies](new-slow-copy-loses-blobs.md) needed more.

**Test.** `tests/replication/test_replaced_directory.py`: without the fix, the records were overwritten and the blob deleted in all cases, and 22 cases of copies failed. The testers' scripts pass.

**Cost.** Four `stat` calls and one read of the record per write, 0.03 ms for 5 kB and 0.3 ms for 100 kB on a busy machine. The exit takes 3 s longer. Copied blobs use space until the next start.

**An emptied directory,** which the same tester tried, is still the replica's own. It got its record back, but never its blobs, because only a start created `blobs/`. The scrubber now does.
`running_replica_refills_its_emptied_data_directory` in `tests/replication/test_service.py` times out without that, and the script passes.

**A moved directory was recreated,** which failed one CI run between the two renames of a swap. Writes created the missing parents of their paths: state files and `blobs/` just after the check of the inode, and revocation lists without that check.
An operator's second `mv` would have landed inside the new directory. These writes now fail instead, so a node whose data directory was deleted saves no revocations until that exists again.
All four cases of `test_write_does_not_recreate_a_moved_directory` failed before.
A model tester confirmed that cost (`deleted_aggregator_data_loses_revocation`): if every aggregator's directory is deleted, a revocation that follows a backup can be lost in its restore, as the guarantees state for lost disks.
An aggregator's fleet sample still recreates its directory every 30 s (`fleet_sample_recreates_moved_directory`). It was left, because it ends that window, and only replicas promise to detect a swap.
