# The cohort limit ignored the cost of a repeated block

**Found by** a model's sweep of the fleet model, as the open part of [an earlier bug](C10-small-cohorts-spend-budgets.md). With 32 of 150 clients running, 6 rounds of 15 over 4 blocks stopped at version 4.

**Cause.** The supply counted consecutive rounds as the most expensive. If a budget pays for one pass they are the cheapest, because they repeat no block. The first cohorts spent a surplus that did not exist.

**Fix.** The cohort limit is scaled by the number of randomly placed rounds that a budget pays for, over the consecutive ones. Noise and admission are unchanged.

**Measured** in the fleet model, on 303 random jobs of 6 to 60 rounds with cohorts of 2 to 20, each with about 1 to 1.44 times the fewest clients that open round 1. 32 stopped before, and 7 do now. The design was chosen on 310 others.
With up to 35% more clients that load the model and never train, 61 stopped before, and 27 do now. With the whole fleet, all finish.

**Failed attempt.** Ranking clients by the cost of the next round saved no job.

**Still open.** Admission still counts consecutive rounds, and the budgets of clients that never train. `needs_more_first_passes` is expected to fail.
So is `budgets_pay_for_one_pass`, but only because a modelled client trains no older round after a newer one: with a client that does, it passes with the fix and fails without.

**Test.** The three `one pass` cases of `just_enough_clients_can_pay_for` in `tests/coordinator/test_fleet_model.py` fail without the fix.

**Later.** With [a norm per update](../update-norms.md), a repeat costs no further round. The scaling is deleted, and the job of three passes that was expected to fail finishes.

**Cost.** With scarce budgets, the finished jobs count 0.88 instead of 0.92 times `clients_per_round` a round. With the whole fleet they count 1.11 as before.
