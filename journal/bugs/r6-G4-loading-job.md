# G4: a restarted aggregator told a job's members that they were not invited

**Found by** a model tester of the aggregators' data path, with `stress/restarted_aggregator_uninvites_members`.

**Cause.** The aggregator answered as soon as one job was loaded, and took the clients of a job without an entry for uninvited.

**Fix.** A check-in that names an open job which is still loading gets 503, and `/readyz` waits for the first view's jobs. After 10 s of failed loads the job's clients may join others, as before.

**Test.** `test_member_of_a_job_that_is_loading_is_not_told_that_it_is_uninvited` in `tests/aggregator/test_many_jobs.py`. The script passes.

**Cost.** A restarted aggregator is ready later. `cluster status` still lists it as live while it loads.
