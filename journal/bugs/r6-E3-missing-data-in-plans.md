# E3: a plan took missing data for none

**Found by** a model tester.

| Script | Cause | Fix |
|---|---|---|
| `leads/restart_plans_for_ineligible_clients` | A new leader's empty sample looked like a new fleet | Until a known aggregator has sent its sample, a count of eligible clients gets 503, and so does a job with `eligibility` and no `fleet_size` |
| `leads/validate_ignores_costs_of_slow_cluster` | Any error or 3 s of waiting fell back to the directory's policy | If any coordinator answers, the request has the ordinary retries. A refused token is an error, and a fallback says that budgets are not checked |
| `leads/stopped_aggregator_revives_departed_clients` | The saved ages did not include the stop | The file has its Unix time. For one of 0.5.0, its modification time counts |

**Tests.** `tests/coordinator/test_budget_shortage.py`, `tests/cli/test_privacy_statements.py` and `tests/aggregation/test_fleet_sample.py`. All three scripts pass.
`test_validate_submit_status_and_export_state_the_same_job` no longer shortens the deleted timeout, and names version 0 of its running origin.

**Still open.** A job can lack the budget for its [last round](new-refill-ignores-cohort-limit.md), with no new attempt. A continuation can stall on [uneven budgets](r6-E1-one-budget-for-two-jobs.md), which now has a test.

**Cost.** With a running coordinator and stopped key holders, `job validate` falls back after 30 s instead of 3 s.
