# Clients that were revoked during a job still counted as budget supply

**Found by** a model tester of operations. After 56 of 100 clients were revoked, the cohorts did not shrink, and the job ran out of budget at version 38 of 60. Revoked clients also opened round 1 of a waiting job.

**Cause.** An [earlier fix](new-present-clients-miscounted.md) removed revoked subjects only from the census. The scheduler kept their budgets and invitations.

**Fix.** At each exchange the scheduler removes newly revoked subjects from both, and ignores their later reports. They still count as past arrivals, so that the predicted rate cannot be negative.

A client whose token alone was revoked still counted, because reports had no token ids. They now do, and the census keeps each client's latest. Such a client leaves the supply until it checks in with another token.
A member keeps its invitation, so that a rotation of all tokens does not empty the cohort. In a first attempt the others kept theirs too, and opened round 1 with an empty supply.

**Tests.** `clients_that_are_revoked_while_a_job_waits` and the case `token` of `revoked_clients_do_not_open_round_1` fail without the fix, by counting the revoked clients. `revocations_during_a_job_lower_the_cohort_limit` checks the running job in the fleet model.

**Cost.** A round no longer waits for revoked members. After a failover, every revoked subject lowers the number of clients that are expected to return, so cohorts that budgets limit can be smaller until they have.
A report between an aggregator and the leader grows by a token id, which the leader keeps per client. A stored count has no ids, so each later token revocation lowers it by one, even if that client has a new token.
`the_count_of_present_clients` therefore expects 7 where it had 8.
