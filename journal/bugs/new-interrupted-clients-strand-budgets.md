# Clients that had withdrawn once kept budgets that the last rounds needed

**Found by** a model reviewer, as a lead. In the fleet model, 13 of 40 clients were unavailable for 5 s during their first round. A job of 40 rounds with `min_updates = 20` then stopped at version 37, and finished without the interruptions.

**Cause.** A client that withdraws before its first update is excluded for 50 rounds, and [ranks last](new-failing-clients-rank-first.md) if it is invited. The supply still counted its budget. The others spent theirs, and too few were left for a round.

**Fix.** While budgets limit the cohort, such a client's exclusion and `failure_count` are reset, once per scheduler.

**Failed attempt.** Resetting those of stalled clients too stopped 36 instead of 30 of 310 random jobs in which some clients never train.

**Test.** `clients_that_withdraw_once` in `tests/coordinator/test_fleet_model.py` fails without the fix.

**Cost.** While budgets are scarce, a client that always withdraws gets one more catch-up and assignment.
