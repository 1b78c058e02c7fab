# The quarantine could delete or ignore an intact blob

**Found by** a model reviewer of [the quarantine](new-unreadable-blob-stops-scrub.md). It matters for the last copy of a blob, as on a single coordinator.

**Cause.** A file that could not be read counted as proven corrupt.

| Trigger, with an unreadable blob | Before | Now |
|---|---|---|
| The rename fails, as on a full disk | The blob was deleted | Only a file that was read whole and has another digest is deleted. Any other stays, and the scrubber retries |
| A partial or unreadable replacement is copied in | Its mere presence deleted the quarantined file | The replacement must match its digest, and is synced first |
| That replacement is quarantined too | It overwrote the first file | It becomes `.corrupt-2-DIGEST`. A third unverified file stays in the store |
| A transient `EIO` | The file was not read again until it changed or the node restarted | Only a digest mismatch is remembered |

A wrong owner or mode alone lost nothing: that file was renamed, and returned once it was readable.

**The scrubber** also abandoned a whole pass if it could not delete a quarantined file, repair a state file or `stat` a blob. It now continues, unless the directory was replaced.

**A tester of this fix** found that a key holder then kept an ended job's seeds until its next start. A downloaded blob that returned from the quarantine, and that no record referenced, looked like
another process's copy, which keeps all orphans. It now returns as this process's own write.

**Test.** `tests/replication/test_quarantine.py`: 10 of 12 cases fail without the first fix, and `restored_blob_that_no_record_references_is_deleted` without the second.

**Cost.** A repaired blob is hashed once more. A file with a bad sector is read again in each pass, with pauses of nine times the read's duration.
On a full disk, peers repair an unreadable blob only once the rename succeeds. A repair needs free space beside the corrupt file, as status says.
