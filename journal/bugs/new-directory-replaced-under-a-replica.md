# A volume that was mounted under a running replica was erased

**Found by** a model tester of the core. All nodes started before their volumes were mounted, and founded an empty lineage. Ten seconds after the mount, every job, version and budget on the volumes was gone, and status
said "No problems". Undoing a restore by moving the former `data` directories back did the same, since the manual did not say to stop the nodes.

**Cause.** [Lineages](A1-younger-history-overwrites.md) are compared only in recovery. A running replica opens its files by path, took the other record for damage and rewrote it, and then collected the other blobs as garbage.

**Fix.** A replica notes its directory's device and inode. It compares them before each write of a state file and each deletion, and twice a second. After a change it writes nothing more and exits, so the next start recovers from the new data.

**Rejected.** Refusing only to repair a record of another lineage: the next commit would overwrite it, and so would an older snapshot's replica in the same lineage. Paths below `/proc/self/fd` would close the microseconds between
the check and a write's `open`, but every message and etcd would get them. A write that has opened its temporary file fails at the rename.

A second tester moved the content instead, as on a mount point. The replica now also compares the inode of `lock`, which moves with it. A move across file systems
is noticed only when that file arrives, after the blobs. Files that are copied into a running replica's directory are still taken for damage. Their source remains, and
`record_that_is_copied_into_a_running_replica_is_not_overwritten` is expected to fail.

**Test.** `tests/replication/test_replaced_directory.py`: without the fix, the records were overwritten and the blob deleted in all cases. The testers' scripts pass.

**Cost.** Two `stat` calls per write of a state file.

**An emptied directory,** which the same tester tried, is still the replica's own. It got its record back, but never its blobs, because only a start created `blobs/`. The scrubber now does.
`running_replica_refills_its_emptied_data_directory` in `tests/replication/test_service.py` times out without that, and the script passes.
