# A copy into a running replica can still lose blobs

**Found by** a model that read [the earlier fix](new-slow-copy-loses-blobs.md). The bug is open. It needs a copy into the data directory of a node that was not stopped, and leaves the source intact.

**Cause.** Until the copy's record arrives, nothing references its blobs. The garbage collector deletes one if the replica's own record releases the same digest,
or if the replica has restarted and no further blob arrives for 120 s.

**Fix.** None. These were considered, and not built:

| Option | Objection |
|---|---|
| Keep unreferenced blobs from before the start | A crash leaves such blobs too, and a key holder must delete its seeds |
| Keep released blobs once another process has added one | One stray file would keep all seeds until the next start |
| Keep a released blob whose file has changed | `rsync` and `cp -n` can skip a file that exists, and `touch` would keep seeds |

**Test.** Both cases of `copied_blob_is_kept_until_the_record_of_its_copy_arrives` in `tests/replication/test_replaced_directory.py` are expected to fail.

**Cost.** None. Stop the node and repeat the copy.
