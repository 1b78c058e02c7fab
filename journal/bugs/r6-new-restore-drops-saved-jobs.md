# New: the remedy for a lost index of the ended jobs dropped jobs that the backup had

**Found by** a model tester, with `runbook_restore_drops_saved_jobs`. `blob_lost` named a file that the backup lacked, and a backup into a new directory had no ended job.

**Cause.** A backup cancels each unended job, which changes the digest of its index of the ended and queued jobs.

**Fix.** The backup also saves the source's index, as a plain blob of its record.

If the index has changed since, and is the source's only loss of service data, the update takes the ended and queued jobs from the backup's own state, and the started jobs from the source.
A saved job is kept if the source lists it as ended, or if it was queued at the backup. Any other still shows a rolled-back source. The update is written only if it has every saved job, blob and statistic.
It exits with 1, as does its restore, and names each job that has ended since and each saved job that has had later versions. An intact source later completes the backup. No leader does any of this.
With a further loss of service data, the update is refused, and names the jobs that only the existing backup has.

**Not recoverable.** Jobs and versions that only the lost index named. Searching the blobs for manifests was rejected: a disk can hold uncommitted ones.

**Tests.** `tests/operations/test_lost_service_indexes.py`. The test of the refusal now also loses a segment of the revocations, because its former case is no longer refused. The script passes.

**Failed attempt.** Saving an empty index too failed four tests that compare a backup's files. It holds no job, so it is omitted.

**Cost.** One more index blob in a backup. A combined backup can keep jobs that have expired since, and restores like any backup of a damaged source, with `earlier_history` "restored". No format changes.
