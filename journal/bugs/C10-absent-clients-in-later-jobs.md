# A second job was planned from the budgets of absent clients

**Found by** a model tester of privacy. With 10 of 20 enrolled clients running, a job of 30 rounds finished. Its continuation stopped at version 18, and an independent job under a total limit at 16.

**Cause.** The margin for absent clients assumes that they are a random part of the fleet. After one job they are exactly those with the most budget left.

**Fix.** A job invites new clients first, at least one cohort per tenure. If the key holders have charged fewer, the rest of that job's default fleet was absent. Without a stated `fleet_size`, the planner omits them,
up to 60% of the fleet, and a refusal says so. Clients that were enrolled later still count. Only the choice of the noise changes: no charge, limit or statement of an existing job does.

**Rejected.** Always planning for the 40% that have spent most, or for the charged clients. That refuses a healthy fleet after a short job, and defeats the remedy of enrolling more clients.
A first attempt took one pass over the blocks for the tenure. The scheduler's is at least seven rounds, so clients that were never needed counted as absent. Both now use `compute_tenure`.

**Tests.** `a_second_job_is_not_planned_from_the_budgets_of_absent_clients` fails without the fix, by accepted jobs. `only_clients_that_a_job_needed_count_as_absent` checks the count. The original script passes in both
modes, at noise multipliers of 14.6 and 10.3, where the job that stalled had 4.68. With 8 clients running the second job is refused, and with all 20 it finishes at 4.58.

**Cost.** An optional field in the coordinators' policy reply. Busy aggregators slow the invitations, so running clients may count as absent, which costs noise or a refusal until `fleet_size` is stated.

**Limit.** An earlier job gives no evidence if it stated `fleet_size`, or needed no more clients than were running. `absent_clients_are_omitted_after_a_job_that_stated_its_fleet_size` is expected to fail.

**The first fix refused a healthy continuation,** as a model tester of it showed. After 8 rounds of 2 clients it expected 2.29 charged ones, and counted all others as absent, although two were catching up.
The shortfall must now exceed half a cohort. `clients_that_were_still_catching_up_when_a_short_job_ended_are_not_absent` fails without that.
