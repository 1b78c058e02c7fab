# H6: the dashboard said "No problems" while a client's loss was NaN

**Found by** a model tester of the dashboard, without a script: one of three clients without noise.

**Cause.** Only the table of `job status` used `diverged_count`.

**Fix.** [The job's warning](r6-H4-updates-without-work.md) names the count for one evaluation interval. With noise, a count still needs 4.5 standard errors.

**Test.** `test_one_client_without_a_finite_loss_is_a_notice_of_the_cluster`, with real servers and clients. There is no cost.
