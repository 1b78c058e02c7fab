# New: a repeated backup stopped saying that the ended jobs are left out

**Found by** a model tester, with `repeated_backup_hides_missing_jobs`. The second backup from a source without its index of ended jobs named no missing job, and neither did its restore.
It is a regression of [the combined backup](r6-new-restore-drops-saved-jobs.md).

**Cause.** The update took each ended job that the backup lacked for expired, unless the backup's losses named it. The first backup had one loss for all of them, `LOST_OTHER_JOBS`.

**Fix.** After that loss no job counts as expired, so the update names each one.

**Tests.** `test_repeated_backup_names_the_ended_job_that_the_first_backup_left_out` in `tests/operations/test_lost_service_indexes.py`. The script passes.

**Cost.** Such a backup also names the jobs that had expired before the loss, because only the lost index showed which.
