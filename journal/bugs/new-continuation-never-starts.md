# A continuation that the fleet could not pay for was accepted

**Found by** a model tester of the core. 16 clients finished 12 rounds of 10 clients with `spool_limit_bytes = 70000`. A continuation was accepted, waited before round 1 and blocked the queue. With default spools it is refused.

**Cause.** Clients pay for updates that a full spool refuses, and the key holders never see those. In a repetition they had recorded a spent budget for one client, while eight reported too little for a round.

**Fix.** The leader collects the rounds that each client reports as paid, and stores the quantiles of their costs in the job's record at its end. A plan takes the higher of those and the key holders' record at each rank.
The same run on real processes now refuses the continuation.

**Rejected.** A reported `remaining_cost` may be that of the total limit, so a plan from it would refuse jobs after that limit is raised.

**After several jobs.** Quantiles have no ids, so the reported costs of several jobs cannot be added: their clients may differ. After two such jobs on real processes, a third got a noise multiplier of 5.39 and waited before round 1.
Each client now also reports what it has paid for the account's other jobs, and for all other jobs. The leader adds those by client before it takes the quantiles. The third job then got 8.32, and finished.

**Limit.** A leader knows only the clients that open the job and check in with it. For the others, and for clients that omit the new fields, a plan has the key holders' record and the earlier jobs' quantiles.

**Tests.** The four tests of `updates_that_no_key_holder_saw` in `tests/coordinator/test_budget_planning.py` fail without the fix. `reported_costs_outlast_the_leader` checks the record.

**Cost.** The leader keeps up to 32 ranges per client. A private job's end takes one or two more commits, and its record grows by up to 512 quantiles. A client that overstates its costs counts as one spent client.
After its first private job, a check-in has up to two more numbers. They omit the jobs that the ledger assigns to another cluster, which the JavaScript client's does not record.
