# The plan and round 1 counted different clients, and revoked ones

**Found by** a model tester of the [budget's supply](C10-absent-clients.md). After a leader's restart, a job with 45% of its clients online waited for ever. And 70 revoked clients opened round 1 of a job that 21 could not pay for.

**Cause.** The plan also used the count that earlier jobs had stored, and round 1 only this leader's census. Neither subtracted revocations, and the stored count never aged.

**Fix.** Both use `count_valid_clients`: the census without revoked clients, or if that is more, a count stored in the last 7 days less the later revocations. The plan's present share is at most 1.

A first fix subtracted all revoked subjects, so after a failover 60 revocations from before any job blocked a queued job, as a model tester of operations found. A job's record now
also stores how many revocations its count omits, 0 in older records. `earlier_revocations_of_other_subjects` fails without that.

A failover between a cluster's first submission and its first commit still forgot the offline clients that the plan had counted, so round 1 waited for them. The submission now stores the count too, until the first commit replaces it.
`a_new_leader_counts_the_offline_clients` fails without that, by a job that waits. [Revoked tokens](new-revoked-clients-count-as-supply.md) were fixed separately.

**Limit.** Clients that check in only between the submission and a failover before the first commit must check in again.

**Tests.** `revoked_clients_do_not_open_round_1` fails without the fix, by counting 8 clients instead of 2. `the_count_of_present_clients` checks the stored count. Both of the tester's scripts pass.

**Cost.** Until round 1 opens, each exchange intersects the census with the revoked subjects. After a failover, later revocations of clients that never checked in lower the count, which costs noise.
