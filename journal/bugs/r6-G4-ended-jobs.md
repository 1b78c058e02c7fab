# G4: an aggregator forgot ended jobs that clients still needed

**Found by** a model tester of the aggregators' data path, with `stress/ended_job_lookups_evict_each_other` and `stress/ended_job_files_vanish_after_final_reply`.

**Cause.** Eight ended jobs were kept, a lookup closed even one that was loading, and a job that left the view was closed at once.

**Fix.** A loading job is never closed, and further lookups wait. An ended job that leaves the view stays once the leader has confirmed that it has not expired. The limit is 128, twice the jobs that can end at once.
A client that names more retained jobs than that can still displace one, whose clients then check in again.

**Tests.** Three in `tests/aggregator/test_many_jobs.py`. Both scripts pass.

**Cost.** The manifests of up to 128 ended jobs in memory instead of 8, and one request to the leader per job that leaves the view.
