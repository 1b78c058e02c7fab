# E2: `budget show` was wrong, and affordable jobs were refused

**Found by** model testers.

| Script | Cause | Fix |
|---|---|---|
| `budgets/budget_show_charges_running_job_twice` | A job's reservation was added to what its clients had paid in it | No client exceeds the highest cost in other accounts plus the reserving accounts' limits |
| `budgets/raised_limit_stays_spent` | Spending was the current limit less a remainder under the previous one | Clients report what they have spent |
| `leads/sampled_ledger_hides_spent_clients` | The sample's rate followed from the rows of all periods | It follows from the requested ones. A row from a sample says "about" and "at most" |
| `user/budget_show_charges_nonexistent_client` | Spare members were charged | A job charges at most its `fleet_size`, and the table at most the enrolled clients |
| `user/later_period_cannot_lower_epsilon` | A continuation needed its origin's epsilon, whatever the periods | It needs the highest limit among its account's jobs that read the same chats |
| `leads/budget_show_times_out_at_distance` | Each period took its own policy and cost requests, in turn | One snapshot, and concurrent requests |

Epsilon can now fall along a chain of continuations, so a guarantee records `max_origin_epsilon`. It applies if the ledger lacks a job's limit, as for one that ended in 0.5.0.

A period with more than 131,072 rows still has no exact least epsilon. That would need a scan of the whole ledger for each request.

**Tests.** `tests/coordinator/test_admission.py`, and new tests in `test_budget_planning.py`, `test_budget_periods.py` and `tests/key_holder/test_cost_ledger.py`. All six scripts pass.
The clients of `test_a_total_limit_includes_two_jobs_updates_that_no_key_holder_saw` now report the same amounts as spent, with the same assertion.

**Cost.** `BudgetReport` has `spent_cost` and `spent_total_cost` in place of `remaining_total_cost`. For a client without them, the plan has the ledger and [a bound from its remainders](r6-new-plan-ignores-old-remainder.md).
The costs of a small period are read from the whole ledger, as those of a small account already were.
