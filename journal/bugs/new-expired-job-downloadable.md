# An aggregator served an expired job's files indefinitely

**Found by** a model reviewer, as a lead. After an ended job had expired, an aggregator that had loaded it for a late client still answered downloads from its cache.

**Cause.** Only a check-in that named the job repeated the lookup at the leader.

**Fix.** A download repeats it too, at most once a minute. It does not wait for the answer, so that the files stay available without a leader, and the first request after the expiry may still succeed.

A model tester of planning found that the job just before the current one was still served and announced for an hour, because it needs no lookup. It is now served only while the leader's view names it.

**Test.** `downloads_of_an_ended_job_stop` and `previous_job_is_neither_served_nor_announced` in `tests/aggregator/test_check_ins.py` fail without the fix.

**Cost.** One request to the leader per minute and ended job, while its files are downloaded.
