# Enrolled clients that never train used up the plan's margin

**Found by** a model tester, who saw that the fleet model's case of 60% absent clients had been given the true `fleet_size`, and by one of privacy, whose job refused 15 clients that had spent nothing.

**Cause.** A budget paid for 2.2 times the mean rounds, which 40% of a fleet cannot stretch over a job. A client is also released up to three rounds before its budget ends, which wastes much of a short one. And a budget of
two rounds was below the three that an invitation needs.

**Fix.** The margin is 2.2 plus four rounds, at most 3. Without a stated `fleet_size` it is at least 2.75. A budget pays for at least three rounds, and a first cohort that lacks clients takes any that can pay for one.

**Rejected.** A margin of 3 for all jobs gives the main job 30% more noise. A first job cannot measure who will train, since its noise is fixed before any client sees it.

**Tests.** `clients_that_never_load_do_not_stop_the_job` has its defaults again: 1.023 against a limit of 1.05, and 1.145 without this fix. `two_fifths_of_the_enrolled_clients`, `a_new_client_can_pay_for_an_invitation` and
`the_first_cohort_invites_clients_whose_budget_pays_for_two_rounds` fail without it. The original script passes. Two test files got a larger `fleet_size`, which keeps their budgets at 5 and 9 rounds.

**Cost.** Harmful noise, and the predicted share of the learning, by the planner's own formulas:

| Job | Before | Stated `fleet_size` | Default |
|---|---|---|---|
| 300 rounds of 200 from 2,000, 30 blocks | 11.3, 58% | 11.9, 57% | 13.8, 55% |
| 40 rounds of 100 from 666, 12 blocks | 3.4, 59% | 4.3, 55% | 4.3, 55% |
| 30 rounds of 100 from 100,000, 2 blocks | 1.5, 80% | 2.3, 74% | 2.3, 74% |

**Limit.** In the fleet model, 300 rounds of 60 from 600 finish at a ratio of 1.04 with 60% absent, and stop at round 280 with 70%. The job then [says so](C10-spent-budgets-not-reported.md).
