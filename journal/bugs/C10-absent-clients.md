# Enrolled clients that never train used up the plan's margin

**Found by** a model tester, who saw that the fleet model's case of 60% absent clients had been given the true `fleet_size`, and by one of privacy, whose job refused 15 clients that had spent nothing.

**Cause.** A budget paid for 2.2 times the mean rounds, which 40% of a fleet cannot stretch over a job. A client is also released up to three rounds before its budget ends, which wastes much of a short one. And a budget of
two rounds was below the three that an invitation needs.

**The first fixes** widened the margin: to 2.2 plus four rounds, at most 3, which remains, and without a stated `fleet_size` to 2.75, or [3.6 for whole cohorts](new-first-job-stalls-with-absent-clients.md).
That gave every default job more noise, and with 70% absent it still spent the budgets and stopped. A budget also pays for at least three rounds, and a first cohort that lacks clients takes any that can pay for one.

**Fix.** The noise is fixed before any client sees it, but the spending is not. The leader [estimates the updates](../privacy-budget.md#the-supply) that the clients who check in can pay for. Round 1 waits until they cover
`min_updates` in every round, and the status names a `fleet_size` that works. Later cohorts shrink so that the budgets last, and clients with the most budget replace the others. The plan needs extra noise only if 40% of the fleet, or
the larger share that has checked in, could not pay for `min_updates`. Charges, limits and statements are unchanged.

**Failed attempts.** Smaller cohorts alone stopped at round 34 of 40, with the budget left at 26 clients. Rotation alone did not help either, because clients that never load used up the check-ins, whose rate now allows for them.
A plain sample mean admitted jobs that stopped at round 25, so the estimate subtracts two standard errors.

**Rejected.** Planning only for the clients that have checked in: a job is often submitted before they run. Choosing the noise at round 1 would change a statement that the submission has printed.

**Tests.** In `test_fleet_model.py`, `four_fifths_of_its_fleet_never_load`, `finishes_with_smaller_cohorts` and `spends_nothing_and_its_remedy_finishes` fail without the fix, by jobs that stop midway, as does
`spends_nothing_until_enough_clients_have_checked_in` with real clients. The original scripts pass. In the fleet model, with three seeds each, every job finished or spent nothing:

| Rounds, cohort, fleet | `min_updates` | All finish up to this absent share | All wait from |
|---|---|---|---|
| 40 of 60 from 400 | 30 | 75% | 85% |
| 100 of 60 from 600 | 60 | 60% | 70% |
| 120 of 10 from 100 | 10 | 60% | 70% |

**Cost.** Harmful noise, by the planner's own formulas:

| Job | 0.3.0 | First fix, default `fleet_size` | Now | Now, whole cohorts and no client seen |
|---|---|---|---|---|
| 300 rounds of 200 from 2,000, 30 blocks | 11.3 | 13.8 | 11.9 | 16.9 |
| 40 rounds of 100 from 666, 12 blocks | 3.4 | 4.3 | 4.3 | 4.9 |
| 30 rounds of 100 from 100,000, 2 blocks | 1.5 | 2.3 | 2.3 | 2.3 |

A smaller cohort learns less, and its rotation downloads more. On 24 random fleets the counted work went from 0.982 to 0.980 and the ratio from 1.028 to 1.021. The leader keeps a few entries per client.
Round 1 waits until up to 36% of the default fleet have checked in once: a new fleet that is online a third of the time waited 11 periods for a job of whole cohorts, and not at all with the default `min_updates`.
No rule avoids both that wait and the waste, since a client that comes tonight and one that never comes have sent the same nothing. A stated `fleet_size` makes that choice, and starts at once.

**Limits.** Clients that leave for good after they were counted can still exhaust a job, which then [says so](C10-spent-budgets-not-reported.md).
So can [a few more than the fewest clients that open round 1](C10-small-cohorts-spend-budgets.md), which is now rare.
