# New: with clients of 0.5.0, version 1's gain was stated as a later version's

**Found by** a model tester, as a regression of [K30's fix](r6-K30-few-local-steps.md). A private job's table showed `+0.030 ±0.131, v21 over v0` for a gain of 0.24 (`previous_clients_falsify_additional_gain`).

**Cause.** Under a guarantee such a client repeats its last difference in an additional evaluation, and the sum does not show how many did.

**Fix.** `may_hold_earlier_differences` identifies these evaluations. They can pause the job, but give no gain to the table, the dashboard or the pause threshold, which had the same mistake.

**Tests.** `test_a_difference_that_clients_repeat_is_not_stated_as_the_gain_of_a_later_version`. The script requires a gain in rounds 22 to 31, which now have none. A copy that reads the table at version 39 passes.

**Cost.** A private job of current clients shows no gain in those rounds either.
