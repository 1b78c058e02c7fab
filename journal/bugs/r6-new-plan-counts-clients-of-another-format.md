# New: a job of format 6 was planned on the budgets of clients that cannot read it

**Found by** a model tester of the clients' fixes, with `old_clients_start_unaffordable_job`. With 3 upgraded clients of 10, the job spent their whole budgets and stalled at version 31 of 40.

**Cause.** A regression of the full range check. Only the invitation and the allocator compared the formats, and the fleet's sample did not have them.

**Fix.** The sample has each client's `max_job_format`, and selects by it wherever it selects by eligibility: in plans, reservations and the start of round 1. The idle clients' queues do so too.
A job's format follows from its plan, so the policy's reply also describes the clients of format 6, and `plan_job` repeats with those. `validate` and `submit` therefore agree. Without any such client, both refuse the job and name the two remedies.

**A regression of that fix.** With a stated `fleet_size`, the clients that were yet to be upgraded counted as unspent, and a continuation stalled (`stated_fleet_size_ignores_old_clients_costs`, found by another model tester). Such a job keeps the plan for all clients.

**Tests.** `test_a_stated_fleet_size_has_the_costs_of_the_clients_that_are_yet_to_be_upgraded`, `test_a_job_is_planned_for_the_clients_that_can_read_its_format`, `test_a_job_does_not_start_on_the_budgets_of_clients_that_cannot_read_its_format`, and one in `test_idle_clients.py`. Both scripts pass.

**Cost.** While an earlier client has checked in within a week, a submission asks the key holders twice. A job that is submitted early in a rollout has the noise of the upgraded clients alone, unless it states `fleet_size`.
