# A job that lacked a client kept a small spool for ever

**Found by** a model tester of G5's fix, with `blocked_job_keeps_small_spool`.

**Cause.** Every announced deadline kept the job active, and a round below `min_updates` extends its deadline without end.

**Fix.** Only a round's first deadline counts.

**Test.** `test_job_whose_deadline_is_extended_for_ever_loses_its_turn` in `tests/aggregator/test_concurrent_jobs.py`. The script passes. **Cost:** none.
