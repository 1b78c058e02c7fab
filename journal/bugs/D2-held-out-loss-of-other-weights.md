# D2: a held-out loss was not that of its version

**Found by** a model tester of training: rows 1 to 11 of the documents' example showed version 0's loss, one spike paused a job, and with
one local step nothing did. A model tester of clients then showed 1.625 for versions whose exports had 1.000, and that job paused.

**Causes and fixes.**

- Every masked update repeated the client's latest loss, and the leader filed it under the round's base. Now only evaluation rounds hold one, and
  only if it is the base version's. The other rounds give its share of the norm to the training loss.
- The client evaluated with its provisional block in place. The learner now writes the version's block, evaluates, and restores the provisional one.
  Dropping that block would have been simpler, but with 100 or more local steps no round would have had one.
- The check wanted three values within 100 rounds. It now takes the last three, however old.
- A plain job's held-out loss that was not finite was not reported. `is_held_out_diverged` reports it. It pauses a job unless version 0's was not finite either.

**Tests.** The two on held-out losses in `tests/coordinator/test_reported_losses.py`, `sends_a_held_out_loss_only_for_the_base_version` in
`tests/client/test_privacy.py`, and the sparse case of `worse_than_its_version_0` in `test_divergence.py` fail on 4d3e2e4. The one in `test_privacy.py` replaces
a test that required the repetition. `test_learner.py` and `test_machine.py` check the exchange of the block.

**Original scripts.** All three pass, and `held_out_loss_includes_provisional_block`, plain and masked.

**Cost.** An evaluation with a provisional block copies one block and writes it twice; this was not timed. `Learner.evaluate_held_out` has a new argument. A masked job has
one noisy value per evaluation instead of several, which hid more rises at 100 clients until [rounds were pooled](D3-self-pause-misses.md#pooled-rounds).
