# The plan and round 1 counted different clients, and revoked ones

**Found by** a model tester of the [budget's supply](C10-absent-clients.md). After a leader's restart, a job with 45% of its clients online waited for ever. And 70 revoked clients opened round 1 of a job that 21 could not pay for.

**Cause.** The plan also used the count that earlier jobs had stored, and round 1 only this leader's census. Neither subtracted revocations, and the stored count never aged.

**Fix.** Both use `count_valid_clients`: the census without revoked subjects, or if that is more, a count stored in the last 7 days less all revoked subjects. The plan's present share is at most 1.

**Limits.** The census has no token ids, so a client whose token alone is revoked counts for 7 days. A failover between a cluster's first submission and its first commit forgets offline clients; the job then waits and names the remedy.

**Tests.** `revoked_clients_do_not_open_round_1` fails without the fix, by counting 8 clients instead of 2. `the_count_of_present_clients` checks the stored count. Both of the tester's scripts pass.

**Cost.** Until round 1 opens, each exchange intersects the census with the revoked subjects. After a failover, old revocations can lower the count, which costs noise.
