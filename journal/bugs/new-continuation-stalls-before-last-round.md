# The continuation of a finished job stalled in its last round

**Found by** a model tester of the core, in a load run and then with 14 clients and cohorts of 10. No fault was involved.

**Cause.** The plan subtracted the earlier job's mean cost, 13/14 of its budget, and most clients had spent all of it. A fleet below 2.2 cohorts has no margin.

**Fix.** [Planning from real costs](C10-budget-that-does-not-exist.md). In so small a fleet, at least one cohort can pay for every round. An origin that has not ended reserves every round for one cohort.

**Tests.** `a_continuation_is_planned_for_clients_that_spent_more_than_the_mean` and `cohort_of_a_queued_origin_can_pay`, which both found too low a cost without the fix. The tester's script passes.

**Cost.** Such a continuation has a little more noise.
