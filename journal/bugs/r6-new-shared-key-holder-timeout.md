# A small job's replies shortened a large job's timeout at the key holders

**Found by** a model tester of the core, with `small_job_resets_key_holder_timeout`. On a slow link the large job's rounds took three to four times as long.

**Cause.** One adaptive timeout per path followed the latest request of any size.

**Fix.** There is one per path and power of two of the size. A timeout per job would still have been lowered by a job's own short last range.

**Test.** `test_fast_reply_of_a_small_job_does_not_shorten_a_large_jobs_timeout` in `tests/transport/test_distant_nodes.py`. **Cost:** none.
