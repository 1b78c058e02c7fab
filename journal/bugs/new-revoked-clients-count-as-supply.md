# Clients that were revoked during a job still counted as budget supply

**Found by** a model tester of operations. After 56 of 100 clients were revoked, the cohorts did not shrink, and the job ran out of budget at version 38 of 60. Revoked clients also opened round 1 of a waiting job.

**Cause.** An [earlier fix](new-present-clients-miscounted.md) removed revoked subjects only from the census. The scheduler kept their budgets and invitations.

**Fix.** At each exchange the scheduler removes newly revoked subjects from both, and ignores their later reports. They still count as past arrivals, so that the predicted rate cannot be negative.

**Limit.** Reports have no token ids, so a client whose token alone is revoked counts like an offline one. The case `token` of `revoked_clients_do_not_open_round_1` is expected to fail.

**Tests.** `clients_that_are_revoked_while_a_job_waits` fails without the fix. `revocations_during_a_job_lower_the_cohort_limit` checks the running job in the fleet model.

**Cost.** A round no longer waits for revoked members. After a failover, every revoked subject lowers the number of clients that are expected to return, so cohorts that budgets limit can be smaller until they have.
