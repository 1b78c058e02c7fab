# New: a plan ignored the total remainder of 0.5.0 clients

**Found by** a model's [review of the changed tests](../changed-tests/after-0.5.0.md), without a script. With updates of two jobs that no key holder had seen, a plan exceeded the total limit by 9%.

**Cause.** [The fix of E2](r6-E2-budget-show.md) dropped `remaining_total_cost`. Its minuend is the limit of the client's profile, which the coordinator does not know.

**Fix, in part.** In any report, the total remainder plus the unavailable part of that job's budget is at most the client's limit.
The plan takes the highest such sum up to the report's time, at most the policy's limit, and subtracts the remainder. A raised limit therefore adds no spending.

**Tests.** In `test_budget_planning.py`, `test_a_total_limit_includes_two_jobs_unseen_updates_of_clients_of_0_5_0`, and `test_a_changed_total_limit_adds_no_spending_to_clients_of_0_5_0` for a raised and a lowered limit.

**Cost.** `BudgetReport` accepts the field again. A client whose limit was lowered can count as having spent more, if the policy's is then raised again.

**What remains.** Once the sample has dropped the earlier jobs' reports, a low remainder can mean more spending or a lower limit, and the ledger lacks unseen updates.
The plan then assumes the lower limit. `test_a_total_limit_includes_unseen_updates_of_clients_of_0_5_0_without_an_earlier_report` is expected to fail. Clients and key holders enforce the limit.
