# Changed checks: a norm per update

| Test | Change | Reason |
|---|---|---|
| `test_only_the_full_norm_is_accepted` | Now `test_norm_factor_outside_its_range_is_refused` | A job with noise accepts smaller norms. One without still refuses them |
| `test_unaffordable_round_is_skipped_and_a_cheaper_one_is_trained` | The skipped round is one before a charged pass of its block | A repeat now gets a smaller norm, so this is the only way in which one round is unaffordable and another is not |
| `test_cost_is_the_sensitivity_...`, `test_drawn_noise_...`, `test_accounting_equals_the_products`, the costs in `tests/client/test_privacy.py` | Use unequal norms, and independent statistics. The statistics' noise has a separate test, with their squared norm of 112 | The cost's definition changed. The total did not notice a wrong constant of 172 |
| `test_budget_is_spent_to_its_limit_...` | The rest is below 1% of a round's budget, instead of one round's | Stricter |
| `round_costs` in `docs/vectors/privacy.json`, and its Python and JavaScript tests | Replaced by `charges`: norms, remaining cost and refused rounds | The same |
| `test_update_at_the_limit_of_release_0_3_0_is_mostly_refused`, `test_range_check_refuses_an_update_of_which_five_in_99_ruin_a_job` | The same sizes as before, 21.1, 24.5, 6 and 13, in units of the mean norm | `clip_level` and `noise_multiplier` now refer to the largest norm |
| `test_the_statement_says_when_the_noise_costs_more_...` | "May get worse" at 27 clients instead of 35 | The job has a quarter less noise |
| `test_rounds_past_the_budget` | Plants a budget that is 1% too large in the planner, the client and the key holders | The functions that it patched are gone |
| `test_a_continuation_after_a_restore_fits_...`, `compute_cost` in `test_budget_planning.py`, `test_queued_continuations.py`, budgets in `test_scheduler.py`, `test_speed_changes.py` and `test_fleet_model.py` | The same situations, through `Allowance` and `remaining_rounds` | The interface changed |
| `tests/key_holder/service.py` | An update has the norm of a client that took every earlier round | The full norm in every round is no longer affordable |
| `tests/deterministic/checks.py`, `benchmarks/promise_check/refusals.py` | Weigh each update by its stated norm | The same |
| `aggregation_error` | [Its reference under a guarantee](../bugs/F-aggregation-error.md) is the job's weighted sum | Updates have weights now |
| `test_the_finished_job_states_the_gain_that_its_clients_measured` | The trainers' update no longer depends on their step count. The assertions, rounds and deadlines are the same | The gain was proportional to the steps: 0.15 nats with all 20, and 0.058 with 8, against an interval of 0.054 to 0.083. Under load, deadlines cut the steps. It now passes with one step a round |
| `test_budget_is_left_for_the_last_round` | No longer expected to fail. A new test has the jobs that still stop | [A fix](../bugs/new-refill-ignores-cohort-limit.md) |
