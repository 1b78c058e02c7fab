# Frozen tensors could change between their verification and their use

**Found by** a model tester, by reading. A test that damages an asset during `load_model` confirmed it: the load succeeded, and nothing checks frozen tensors later.

**Fix.** The learner verifies the assets again after the load, and a mismatch starts a resync. That covers every trainer.

**Test.** `tests/client/test_learner.py`: `asset_that_changes_after_its_verification_fails_the_load`, which fails without the fix.

**Cost.** One more SHA-256 of the assets for each load.

**A related lead was no bug.** A client that is killed between a `stale` answer and its record's fsync forgets the resync. It is then in the state of one that was killed before the answer,
which the protocol permits. It verifies every block against the manifest when it loads the model, so it cannot train on wrong bytes.
