# A job that just enough clients could pay for spent its budgets and stopped

**Found by** model testers of privacy and of the core. With 6 of 16 clients running, 24 rounds of 4 stopped at version 21. With 240 of 1,000, 10 rounds of 200 stopped at version 9.

**Cause.** Round 1 opens if the [supply](C10-absent-clients.md) pays for `min_updates` in every round, and the scheduler spent more, or stranded budget:

- The smallest cohort was rounded up, to 5 for `min_updates = 4`.
- Members rotated by budget only if the cohort had shrunk, which one at its smallest size cannot.
- A replacement needed four rounds more budget than a member, also in the last rounds.
- The first three cohorts assumed that all of `fleet_size` would come.

**Fix.** The smallest cohort is rounded down. Members rotate whenever the budgets cannot pay for the planned cohort, and the required lead falls to one round over the last twelve.
Without a stated `fleet_size`, the first three cohorts share only the surplus of the clients that have checked in. Noise, admission and statements are unchanged.

**Measured** in the fleet model, on 900 random jobs of 6 to 60 rounds with cohorts of 2 to 20, each with about 1 to 1.44 times the fewest clients that open round 1. 53 stopped before, and 16 do now.
The design was chosen on 900 others. For these runs a modelled client could train an older round after a newer one, as a real one does.

**Failed attempts.** Rotation alone left most of the stops. Rotating already below 1.3 times the planned cohort did not help. A lead that falls over the last nine rounds failed an existing test.
A stricter admission would need more noise to keep its promise to 40% of a fleet.

**Still open.** In 13 of the 16, a budget pays for exactly one pass over the blocks. The planner then chooses a high correlation, so a repeated block costs up to three rounds, and the supply counts it as one.
`budgets_pay_for_one_pass` is expected to fail. A [later fix](new-cohort-limit-ignores-repeats.md) covers most of these jobs.

**Tests.** `one_client_more_than_its_smallest_cohort` and the five cases of `just_enough_clients_can_pay_for` fail without the fix, by jobs that stop. The second tester's script still failed in one run of two, because round 2 was enlarged
beyond the limit before the first plan. `the_budgets_limit_round_2` fails without the fix of that, which came after the measurements above. The script then passed three times of three.
`privacy/spent-budgets-not-reported-after-wipe` waits for the first job above to stop, so it now ends with a harness error. A copy that states `fleet_size = 32` reaches its trigger, and passes.

**Cost.** While budgets are scarce, a small cohort may have no spare member, so a dropout extends its round. The last rounds rotate more.
On four modelled fleets of 20 to 50 a round with 16 seeds each, the ratio changed by -0.025 to +0.011, with standard errors of 0.004 to 0.019.
