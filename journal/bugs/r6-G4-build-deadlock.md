# G4: a continuation's downloads deadlocked an aggregator's builds

**Found by** a model tester of the aggregators' data path, with `stress/continuation_deadlocks_revision_builds`.

**Cause.** A build that waited for a slot already counted as the production of its key. Four running builds could wait for that key as their input.

**Fix.** A build becomes a production only once it has a slot, so whatever a build waits for is running. Opening the inputs before the slot would have let 256 waiting builds pin files.

**Test.** `test_build_never_waits_for_an_input_that_waits_for_a_slot` in `tests/aggregator/test_many_jobs.py`. The script passes. **Cost:** none.
