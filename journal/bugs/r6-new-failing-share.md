# `clients_failing` divided by the whole fleet

**Found by** a model tester of the core, with `failing_eligible_clients_are_not_reported`.

**Cause.** A job's own faults were a share of all clients, also of those that were never offered the job.

**Fix.** They are a share of the clients that were. Expired tokens and wrong formats stay a share of the fleet.

**Test.** `test_share_of_a_jobs_own_fault_is_of_the_clients_that_were_offered_the_job` in `tests/coordinator/test_funnel.py`. **Cost:** none.
