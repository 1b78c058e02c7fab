# `end-job` of a suspended key deleted a running job's key

**Found by** a model tester of durability. A submission that is retried suspends the key of its first attempt, under the same job id.

**Cause.** `end-job` preferred the live key of an id.

**Fix.** It refuses an id with both kinds, and `end-job --suspended` deletes only ciphertexts.

**Test.** `end_job_of_a_suspended_key_keeps_the_live_key_with_its_id` in `tests/key_holder/test_suspension.py`: without the fix the live key was deleted. The original script passes.

**Cost.** Deleting both keys of an id takes two commands.
