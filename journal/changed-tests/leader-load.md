# Tests changed for the leader's columns and deltas

[The design](../leader-load.md) explains why. The old tests are in 5ec8c67f. No test was deleted.

| Test | Change | Why |
|---|---|---|
| `coordinator/test_estimator.py`, all | The members are rows of a `ClientTable`. The times and the assertions are the same | `InvitedClient` is gone |
| `coordinator/test_availability.py`, the client that trains half of its steps | The same three clients as rows | Likewise |
| `coordinator/test_faulty_clients.py`, two tests of a missing pace; `test_step_budget.py`, the unmeasured block | They read columns instead of attributes | Likewise |
| `coordinator/test_scheduler.py`, eight tests | They read the clients' states through `ScheduledFleet`, and pass no set of deliveries to `refresh_readiness` or `apply_record` | The states and deliveries are columns. Those sets were empty |
| `coordinator/test_download_progress.py` and `test_funnel.py` | They read the new results of `classify_clients` and `classify_known_clients`. An empty scheduler replaces a mock | Likewise |
| `test_planning_changes_nothing_before_its_commit` | It teaches `pickle` to copy a dictionary's keys | The scheduler's sets of members are such keys |
| `deterministic/checks.py`, "a client is invited to two jobs" | It applies the deltas. Unassigned clients count for the entries with the highest number, instead of those in the request | Both mean the entries that were made last. A complete entry can now be older than its request |
| `support/aggregators.py`, `aggregator/test_check_ins.py` | They put the same fields into the three parts of the request | `ExchangeRequest` is split |
| `aggregation/test_planning.py` | It also plans 100,000 clients a round | The new limit |

New: `protocol/test_job_clients.py`, `aggregator/test_entry_deltas.py`, `coordinator/test_client_table.py`, and a round without a deadline in `coordinator/test_round_machine.py`.

## Three tests that depended on one draw

They began to fail with job format 7 (aff3b869), before the columns. That commit changed their random draws, and not the behaviour that they test. Each now covers many seeds, including its old one.

| Test | Before | Now | Evidence |
|---|---|---|---|
| `test_refused_credentials_lower_the_cohort_limit` | Seed 1 finishes its 60 rounds | Eight seeds reach version 57, and most finish. **Weaker for seed 1,** which stops at 58 | 3 of 12 seeds did not finish before that commit, and 2 of 12 after. It is the known lack of a margin in the last rounds. With the limit disabled, all eight stop at 37 to 42 |
| `test_budget_is_left_for_the_last_round_after_repeated_dropouts`, an expected failure | Seed 1 finishes | Sixty seeds finish | Seed 1 now finishes, although nothing was fixed: 2 of 60 stopped early before that commit, and 1 after |
| `test_a_private_job_whose_updates_hold_no_work_warns_early` | Seed 0 warns in rounds 10 to 30 | Twelve seeds have a notice in each of those rounds, and 80% of them are the warning. **Weaker for seed 0,** which lacks the warning in three rounds | At round 10 the standard error is 0.146, and a warning needs an estimate below 0.06: a chance of two thirds. The other notice says that the noise hides the work |
