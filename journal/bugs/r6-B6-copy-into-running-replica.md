# B6: a copy into a running replica lost a blob (partly open)

**Found by** a model reviewer of changed tests. Release 0.4.0 survived both cases. There is no script.

**Cause.** A copy such as `rsync` skips a file that the directory already has. If the replica's own record then releases it, the replica deletes it before the copy's record arrives.
And the runbook's copy of a missing blob overwrote an unreadable file in place, so a truncated copy destroyed the last one that might have become readable.

**Fix.** A replica keeps the blobs that it releases while another process adds or changes unreferenced files, and for 120 s afterwards. An unreadable file takes its second name, `DIGEST.relocated`, until it is readable or a verified copy has the regular one.

A paused copy leaves the same files as an abandoned one, so a coordinator now treats both as paused. It keeps the blobs that were present when the copy last added a file, until the copy's files are removed or it restarts, and logs that.
Later blobs are collected as usual, so the space is bounded. Keeping them while any foreign file exists was rejected: every moved directory has one, and expiry would never free its disk.

**What remains.** A copy that has only skipped files has only called `stat`, so the directory equals one without a copy. Any rule that ever deletes a released blob then deletes this one. File names that differ per directory
would not help against a snapshot of the same directory. Three more cases wait only 120 s, by choice: a key holder must delete its seeds, a restart is the runbook's way to free a disk, and a full follower must catch up.
The copy's source still has the blob, and the next start reports it as missing.

**Tests.** In `tests/replication/test_replaced_directory.py`: the running, the paused and the abandoned copy, the manual repair, and the expected failure for a copy that has only skipped.
`test_copied_blob_delays_no_deletion_of_an_own_blob` asserted the opposite of the paused copy's test for the same files. It now runs that schedule on a key holder, and on both roles with a file from before the start.
`test_unreadable_blob_outlives_a_truncated_copy_and_yields_to_a_complete_one` in `tests/replication/test_damaged_blobs.py`, where one test now waits for the recheck that it had assumed.
The read error of `test_job_continues_after_a_transient_read_error` now follows the file to its second name.

**Cost.** One listing of the blob directory, in a thread, per collection that has a released or kept blob. After an abandoned copy, expiry frees no earlier blob of that coordinator until it restarts, or is a follower with a full disk.
