# Absent members hid a divergence

**Found by** a model tester of the core. With 7 of 12 members offline or revoked, the other 5 diverged. The job, which had no noise, waited for ever with `below_min_updates`.

**Cause.** The self-pause compared the diverged clients with all members. A diverged client sends no update, so no later check ran.

**Fix.** Once a round is extended, only its active, delivered and diverged members count. The diverged ones must still exceed half of `min_updates`, so one client cannot pause a job
while the others are away. Before the deadline and in an outage of the servers every member counts, because a new leader knows no active client yet.

**Elsewhere.** The check of committed rounds and the dashboard had the same divisor. Both use `RoundSummary.present_count`.

**Tests.** The two `absent_members_do_not_hide` tests, in `tests/coordinator/test_feedback.py` and `test_divergence.py`, fail on fae4206. The tester's script passes.

**A regression,** found by a model tester of the fix. Members that were online but slow did not count either, so 3 diverging clients of 12 paused a job. They count now, which
`members_that_are_online_but_stalled_count_as_present` in `test_scheduler.py` shows. It failed with the first fix.

**Cost.** While half of a cohort is away, just over a quarter of it can pause a job with the default `min_updates`.
