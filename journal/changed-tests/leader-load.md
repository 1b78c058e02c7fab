# Tests changed for the leader's columns and deltas

[The design](../leader-load.md) explains why. The old tests are in 5ec8c67f. No test was deleted, and no limit, seed or workload changed.

| Test | Change | Why |
|---|---|---|
| `coordinator/test_estimator.py`, all | The members are rows of a `ClientTable`. The times and the assertions are the same | `InvitedClient` is gone |
| `coordinator/test_availability.py`, the client that trains half of its steps | The same three clients as rows | Likewise |
| `coordinator/test_faulty_clients.py`, two tests of a missing pace; `test_step_budget.py`, the unmeasured block | They read columns instead of attributes | Likewise |
| `coordinator/test_scheduler.py`, eight tests | They read the clients' states through `ScheduledFleet`, and pass no set of deliveries to `refresh_readiness` or `apply_record` | The states and deliveries are columns. Those sets were empty |
| `test_planning_changes_nothing_before_its_commit` | It teaches `pickle` to copy a dictionary's keys | The scheduler's sets of members are such keys |
| `deterministic/checks.py`, "a client is invited to two jobs" | It applies the deltas. Unassigned clients count for the entries with the highest number, instead of those in the request | Both mean the entries that were made last. A complete entry can now be older than its request |
| `support/aggregators.py`, `aggregator/test_check_ins.py` | They put the same fields into the three parts of the request | `ExchangeRequest` is split |
| `aggregation/test_planning.py` | It also plans 100,000 clients a round | The new limit |

New: `protocol/test_job_clients.py`, `aggregator/test_entry_deltas.py`, `coordinator/test_client_table.py`, and a round without a deadline in `coordinator/test_round_machine.py`.
