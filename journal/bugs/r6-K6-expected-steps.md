# K6: `job status` overstated the steps of an uneven fleet

**Found** in the fleet model, without a script. With 4-bit uploads the plan expected 0.972 of the steps, and the fleet trained 0.951.

**Cause.** The plan assumes that a slow client sends the smallest width, or one between that and the preferred one. A client reserves the time for the largest width that fits.

**Fix.** The expectation is multiplied by the median of counted / modelled work in the last eight rounds, which corrects every other bias too. It is 0.957 for that fleet, and within 0.006 in three others.
Periods and cohorts still follow the model: [planning with the preferred width](../scenario-goals.md) lengthened the rounds.

**Test.** `test_an_uneven_fleet_trains_the_work_that_its_plans_expect`. **Cost.** None. A leader's first rounds have only the model's expectation.
