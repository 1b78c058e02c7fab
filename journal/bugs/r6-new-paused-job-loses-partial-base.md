# new: a change of job after a restart deletes a partial base download (open)

**Found by** a model tester of the download fixes, with `paused_job_loses_partial_base`. A client restarted with 80% of a paused job's base and served a job on another model. It then downloaded the whole base again. 0.5.0 does the same.

**Cause.** A job is stored only at its first install. After a restart the client opens the earlier job or none, so the interrupted job never becomes an inactive one, and the next install deletes its [suspended body](r6-G3-downloads-lost-at-job-change.md).

**Not fixed,** and no fix was tried, for lack of time. The load could add the job of `record.descriptor_digest` to the inactive jobs, or the client could store a job when it opens it.

**Test.** `test_job_without_an_install_lists_its_missing_asset`, which is expected to fail with a restart. The script was not rerun.
