# K22, K23: a private job spent the budgets that its last rounds needed

**Found** in the fleet model, without a script. A short job stopped before its last round although its clients could have paid for all, and so could a job whose clients had very uneven budgets.

**Cause.** The [cohort limit](new-refill-ignores-cohort-limit.md) bounds only the mean cohort. If the clients with budget to spare were absent or not yet invited, the cohort took the same members again.

**Fix.** The clients can fill n rounds exactly if the sum of min(a client's affordable rounds, n) is at least n times `min_updates`. `scheduling/budget_reserve.py` keeps that true for the unopened rounds, in a new cohort, an admission and a refill.
A round that lacks members then waits for clients with budget to spare. After 12 periods it takes any, because those may have left, and new ones may come. The rule is off while the sum is too small anyway.

K23's recorded cause, a plan from the mean remaining budget, was already gone: `_choose_budget` uses the least remainder of the clients on which it relies.

**Tests.** `test_budget_is_left_for_the_last_round_if_it_pays_for_all_rounds_but_one` and one seed of `test_a_job_finishes_if_the_uneven_budgets_of_its_clients_just_pay_for_it` fail without the fix.
`test_a_continuation_finishes_although_the_remaining_budgets_are_uneven` covers the plan.

**Still open.** In `scarce_budgets 1000 100 0.06`, 1 of 200 jobs runs out of budget, where 3 were recorded before. Its refills after dropouts spend the surplus, and the reserve has no margin for what the open rounds lose later.
`test_budget_is_left_for_the_last_round_after_repeated_dropouts` is expected to fail.

**Cost.** A round of a job with no budget to spare can wait 12 periods for an absent client. A job whose clients leave for good can still run out of budget.
