# new: a clock that was ahead once charges a job to later periods for good

**Found by** a model tester, by reading. It has no script, and **stays open**.

**Cause.** [The ledger records the latest day of the client's clock](r6-D2-wrong-clock-second-budget.md) during a job without periods. After a moment in 2040, the cost of its jobs without periods counts against every period until then.

**Why it is not fixed.** At that moment the trainer may have read chats with such dates, so a lower day could give them a second budget. The dates that it has read would show in the budget report.
A fix needs a second clock that the operator does not control, for both the trainer and the ledger. The error only refuses budget.

**Test.** `test_clock_that_was_years_ahead_for_a_moment_leaves_later_periods_their_budgets` is expected to fail.
