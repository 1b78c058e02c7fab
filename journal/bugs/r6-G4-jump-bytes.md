# G4: one jump's URL served different bytes

**Found by** a model tester of the aggregators' data path, with `stress/jump_bytes_change_at_same_url`.

**Cause.** An evaluation's catalog has two revisions of one block, and encoded the jump between them without their job's grid.

**Fix.** An evaluation serves no jump. Its clients download stripes, which are equal in all jobs.

**Test.** `test_evaluation_serves_no_jump_whose_bytes_would_differ_from_its_jobs` in `tests/aggregator/test_many_jobs.py`. The script passes. **Cost:** none.
