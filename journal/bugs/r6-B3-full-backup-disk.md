# B3: one full disk blocked all later backups

**Found by** a model tester of the operator's tools, with `operator/failed_backup_blocks_later_backups`.

**Cause.** The blobs of a failed update, and those of expired jobs, were deleted only after a complete copy.

**Fix.** `free_space` first deletes the backup's own blobs that neither its record nor the new one references. If the copy then fits only without the jobs that the cluster has expired, it writes a record without those first.
Always dropping them first is simpler, but a copy that cannot fit would then leave neither a job nor its continuation.

**Tests.** `test_backup_succeeds_again_once_the_jobs_fit_its_disk` and the next one in `tests/operations/test_backup_faults.py`. The script passes.

**Cost.** Two more passes over the index blobs, and a `stat` of each new blob.
