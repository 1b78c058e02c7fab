# A5: a member with excluded attributes was invited, and its update counted

**Found by** a model tester of scheduling, with `scheduler/ineligible_member_is_invited_and_counted`.

**Cause.** An aggregator invited every announced member, whatever attributes its check-in had. The leader withdrew it only afterwards.

**Fix.** The aggregator checks the request's attributes before it creates an invitation, and still forwards the report. An update that was trained while its client was eligible counts as before.

**Test.** `test_member_that_returns_with_excluded_attributes_is_not_invited` in `tests/aggregator/test_check_ins.py`. The script passes.

**Cost.** The job's conditions are evaluated for each check-in of an invited client.
