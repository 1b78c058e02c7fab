# new: a change of job after a restart deleted a partial base download

**Found by** a model tester of the download fixes, with `paused_job_loses_partial_base`. A client restarted with 80% of a paused job's base and served a job on another model. It then downloaded the whole base again. 0.5.0 does the same.

**Cause.** A job is stored only at its first install. After a restart the client opened the earlier job or none, so the interrupted job never became an inactive one, and the next install deleted its [suspended body](r6-G3-downloads-lost-at-job-change.md).

**Fix.** Until that install, the client's record has the job and its base files as `uninstalled_job`. A restart adds it to the inactive jobs, so its complete and partial files stay until the job ends.
Storing a job when it is opened was rejected: a custom `ModelStore` expects an installed version.

**Test.** `test_job_without_an_install_lists_its_missing_asset`. The script passes, also with `--installed` and `--kill`.

**Cost.** One more write of the record per job, when the first manifest arrives. The field is optional.
