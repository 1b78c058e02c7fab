# A trainer that reuses its array got weights into versions

**Found by** a model tester of data integrity. A custom `Trainer` kept one float32 array for all rounds and returned a constant delta
of 0.001 in it. In the first versions most values changed by other amounts, without a warning, and `verify` passed.

**Cause.** `TrainerLearner` kept the trainer's array, unless it had to gather stripes from it. The encoder reads the delta on another
thread while the next `start_round` already runs.

**Fix.** The learner copies the delta wherever gathering does not. Marking the array read-only would have turned a working pattern into
a crash, and waiting for the encoder would have put it on the compute path.

**Elsewhere.** The learner consumes each array of `read_block` before it asks for the next, and gives the trainer copy-on-write mappings.

**Test.** `tests/client/test_learner.py`: `update_is_unaffected_by_a_trainer_that_reuses_its_array`. On 4d3e2e4 it fails for a plain job and for
`is_trained_only`. The original script passes.

**Cost.** One copy of the trained values a round, 4 bytes each. It is made after the shipped trainer has freed its optimiser state.
