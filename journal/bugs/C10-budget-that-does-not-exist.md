# Jobs were planned with budget that was already spent

**Found by** model testers of backups, of privacy and of the operator's commands. A continuation after a restore stopped at version 20 of 37. Under a total limit, a second job was promised 40% of the
learning and never committed. The runbook's remedy, a higher `--max-epsilon`, stalled the continuation and every later job.

**Cause.** The plan knew only the earlier plans' means, and only of its own account. A restore shortens the history from which they were summed. And a first stated `max_epsilon` became a limit over all jobs.

**Fix.** The key holders report the quantiles of what they have charged, per account or in total, without revoked subjects. They add the open rounds, which a client may have paid for without their knowledge.
The planner adds what unended jobs reserve, and takes the earlier means as a lower limit, since key holders can lose their data. It plans as for a new job, for the n clients that each have at least R left, with the
largest n x R. It refuses if fewer than a cohort have 5% left. `set-policy` keeps the total limit when it raises `max_epsilon`. No verdict and no statement of an existing job changes.

**The same mistake elsewhere.** A job that was cancelled before its first cohort was charged two rounds, so two such continuations of a short job took 55% of the budget. The mean also ignored `--min-noise`.

**Rejected.** Planning for the highest cost refuses every continuation of a long job, in which some client has always spent everything. Adding the open rounds at the coordinators counts them twice.

**Tests.** `tests/coordinator/test_budget_planning.py` and `raising_max_epsilon_never_lowers_the_total_limit` fail without the fix, by accepted jobs and too low costs. `a_continuation_after_a_restore_fits_the_ledgers_of_its_clients`
uses the new request, so only the original script shows that case on the old code. The three scripts pass. Two tests of `test_planning.py` expected a refusal although the continuation had ten times its origin's fleet; they
now use one fleet.

**Cost.** One or two more requests per plan, which read every client's cost. An ended job archives a second, small blob. Costs are combined by rank, not by client, and an expired client's cost counts until its subject is revoked,
so a fleet with much turnover may have to state a higher `fleet_size`.
