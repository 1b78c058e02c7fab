# An aggregator served an expired job's files indefinitely

**Found by** a model reviewer, as a lead. After an ended job had expired, an aggregator that had loaded it for a late client still answered downloads from its cache.

**Cause.** Only a check-in that named the job repeated the lookup at the leader.

**Fix.** A download repeats it too, at most once a minute. It does not wait for the answer, so that the files stay available without a leader, and the first request after the expiry may still succeed.

**Test.** `downloads_of_an_ended_job_stop` in `tests/aggregator/test_check_ins.py` fails without the fix.

**Cost.** One request to the leader per minute and ended job, while its files are downloaded.
