# `retained_job_count` could not free a full disk

**Found by** a model tester of the operator's tools. With no free byte, no coordinator could lead, so no submission could apply the limit.

**Cause.** Expiry needs a promise and a record, and no space was kept for them.

**Fix.** A coordinator keeps a file of 1 MiB plus three records. It deletes that file at a start if the disk is full and the limit would expire a job. A new
leader that is short of space applies the limit before it loads a job. Releasing the file at the first `ENOSPC` would only have fed it to the running job.

**Test.** `a_restart_applies_the_limit_on_a_full_disk` in `tests/coordinator/test_retention.py`, with a faked free size; 4d3e2e4 kept the jobs. A copy of the tester's
script passes on a real full tmpfs with one coordinator. It adds the setting's line, and has 60 MiB in place of 40, where the space check refuses its own jobs.

**Cost.** That file. Until the remedy, a cluster whose disks are all full has no leader.
