# A job that needs its whole cohort ran out of budget with 60% absent clients

**Found by** a model tester of the fix of budget planning. With 100 clients a round, the default minimum sum size, and 400 of 1,000 enrolled clients running, a job stopped at round 96 of 120.

**Cause.** The margin for absent clients paid for 1.1 cohorts a round, and a round assigns up to 1.3. Other jobs make up for that with smaller rounds, but here `min_updates` equals `clients_per_round`.

**Fix.** The margin grows with `min_updates`, by up to the cohort's limit. In the fleet model, that job stopped at round 93 with the margin of 2.75 and at 114 with 3.25, and finished with 3.6.
Since [cohorts shrink](C10-absent-clients.md) with the budgets, 3.44 suffices, and less once more than 40% of the clients have checked in.

**A wrong guess.** My first runs of the model showed no effect of the margin: a scenario states `fleet_size`, and the margin applies only to the default.

**Test.** `tests/coordinator/test_fleet_model.py`: `a_job_that_needs_its_whole_cohort_finishes_although_three_fifths_of_the_enrolled_never_load`, which fails without the fix.

**Cost.** By calculation up to about 40% more noise than with a stated `fleet_size`, if `min_updates` is above two thirds of the cohort.
