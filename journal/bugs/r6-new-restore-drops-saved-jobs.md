# New: the remedy for a lost index of the ended jobs dropped jobs that the backup had

**Found by** a model tester, with `runbook_restore_drops_saved_jobs`. `blob_lost` named a file that the backup lacked, and a backup into a new directory had no ended job.

**Cause.** A backup cancels each unended job, which changes the digest of its index of the ended and queued jobs.

**Fix.** The backup also saves the source's index, as a plain blob of its record. If the index has changed since, the refused update names the jobs that only the existing backup has, and its restore.

**Open.** In that second case, no command keeps both the saved jobs and a running job's later versions. Combining the two states was not attempted: the backup's copy of a job can be cancelled, shorter or expired, and a damaged source would overwrite an intact backup.

**Tests.** `tests/operations/test_lost_service_indexes.py`, with a strict xfail for the open case. The script passes.

**Failed attempt.** Saving an empty index too failed four tests that compare a backup's files. It holds no job, so it is omitted.

**Cost.** One more index blob in a backup. No format changes.
