# A continuation that the fleet cannot pay for is accepted (open)

**Found by** a model tester of the core. 16 clients finished 12 rounds of 10 clients with `spool_limit_bytes = 70000`. A continuation was accepted and waited before round 1, because 9 clients had too little budget. With default spools it is refused.

**Likely cause.** Clients pay for updates that a full spool refuses, and the key holders never see those. `predict_costs` takes the higher of their record and the plan's mean, which understates the clients that were in every cohort. The ledgers were not compared.

**Fix.** None was attempted. The plan could also use the budgets that the clients report.

**Test.** `test_a_continuation_is_planned_with_updates_that_no_key_holder_saw` is expected to fail. It halves the key holders' costs instead of filling a spool.

**Cost.** The job spends nothing and `job status` names the budgets, but it blocks the queue until it is cancelled.
