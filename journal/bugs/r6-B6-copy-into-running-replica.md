# B6: a copy into a running replica lost a blob (partly open)

**Found by** a model reviewer of changed tests. Release 0.4.0 survived both cases. There is no script.

**Cause.** A copy such as `rsync` skips a file that the directory already has. If the replica's own record then releases it, the replica deletes it before the copy's record arrives.
And the runbook's copy of a missing blob overwrote an unreadable file in place, so a truncated copy destroyed the last one that might have become readable.

**Fix.** A replica keeps the blobs that it releases while another process adds or changes unreferenced files, and for 120 s afterwards. An unreadable file takes its second name, `DIGEST.relocated`, until it is readable or a verified copy has the regular one.

**What remains.** A copy that has only skipped files so far has left no trace, and a paused one leaves the same files as an abandoned one. Only keeping every released blob for ever would survive those, and a key holder must delete its seeds.
I considered keeping the released blobs for as long as any foreign file exists. One stray file would then stop expiry from freeing a full disk.

**Tests.** `test_released_blob_is_kept_although_a_running_copy_has_skipped_it` in `tests/replication/test_replaced_directory.py`, and the expected failure for a paused copy.
`test_unreadable_blob_outlives_a_truncated_copy_and_yields_to_a_complete_one` in `tests/replication/test_damaged_blobs.py`, where one test now waits for the recheck that it had assumed.
The read error of `test_job_continues_after_a_transient_read_error` now follows the file to its second name.

**Cost.** One listing of the blob directory, in a thread, per collection that has a released blob.
