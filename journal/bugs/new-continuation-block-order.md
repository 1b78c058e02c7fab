# Continuations trained the same blocks again

**Found by** a model tester of the operator's tools, from an earlier lead. A job of 4 rounds on 12 blocks and two continuations all trained blocks 2, 9, 1 and 4.

**Cause.** The schedule depended on the seed alone. `--from` is the remedy for restores, lost keys and divergence, so each of those repeated the start of a pass.

**Fix.** `plan_job` rotates the seeded order to the block after the origin's version. The origin's first block shows its own rotation, so no field is new. Another seed
starts another order, as before.

**Test.** `tests/aggregation/test_planning.py`: `continuations_train_the_blocks_of_one_uninterrupted_job`, which fails without the rotation. The tester's script passes.

**Cost.** None: clients and key holders accept any repeated order.
