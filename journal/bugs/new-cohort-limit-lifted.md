# The budgets' cohort limit was lifted at each restart, and came too late for a short job

**Found by** model testers of the [budget's supply](C10-absent-clients.md). With 44 of 200 clients, two pauses made a job run out at version 59 of 60. And 12 clients that could pay for 4 rounds each stopped a job of 6 rounds at version 4.

**Cause.** A new scheduler took the returning clients for arrivals, and extrapolated them up to `fleet_size`. The first cohorts had no limit, and the supply still included what the open rounds were about to cost.

**Fix.** Only clients beyond the job's stored `present_count` set the rate of arrivals. While no rate is known, the limit assumes that count, or `fleet_size` in a new job. Each member's unpaid open rounds are subtracted.

A new scheduler has no budget reports, so its first cohort still had no limit. The limit is now also computed just before each selection, and the test of failovers includes those cohorts.

**Tests.** `failovers_do_not_lift_the_cohort_limit` and `a_short_job_whose_clients_have_spent_part_of_their_budgets` fail without the fix, by jobs that stop. Both testers' jobs now finish.

**Cost.** Jobs that budgets limit get smaller cohorts earlier. The leader keeps one more integer per client.
