# A false reported cost refused jobs after its sender's revocation

**Found by** a model tester of [an earlier fix](new-continuation-never-starts.md), which caused it. One check-in had an `earlier_account_cost` and an `earlier_total_cost` of 10,000.
After its subject was revoked, jobs that needed all four other clients were still refused.

**Cause.** Stored costs have no ids, so a plan omits one of the highest for each revoked subject. It counted only the subjects that the key holders had charged.

**Fix.** It also counts the subjects that `fedlap token revoke` has revoked and that may have checked in for that job. A reported cost in the account is limited to the job's budget.
The tester's two jobs are now accepted.

**Limit.** Until its revocation, such a client counts as one spent client of `fleet_size`.

**Test.** `false_costs_refuse_no_job` in `tests/coordinator/test_report_retention.py` fails without the fix.

**Cost.** A later revocation of an unrelated subject also omits one reported cost. The key holders' record remains a lower limit.
