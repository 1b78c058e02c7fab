# New: the gain's 95% interval was too narrow for a few clients with uneven chats

**Found by** a model tester, in what remained of [F3](r6-F3-held-out-gain.md) (`training/status_gain_differs_from_held_out_eval`). With 4 clients the interval held the truth in 91% of the rounds, and with `round_seconds` in 58%.

**Cause.** Student's interval takes its width from the sample. A sample that lacks a rare kind of chat has both a wrong mean and a small variance. With a tenth of such chats and one chat per client, it held in 28% of the trials with 3 clients, and in 85% with 32.

**Fix.** Two changes, of which neither suffices alone.

- A gain without noise and every evaluation take the wider of their former interval and Wilson's, for unsampled clients that differ from the mean by the mean itself or by two standard deviations.
- Without noise, the `min_updates` clients of a round evaluate 24 examples' tokens in all, and each at least three. With `round_seconds` the sample may take a quarter of the round, at the measured speed.

The self-pause, its threshold and the dashboard's "past its best" keep the former error, because they compare mostly the same clients. For that, a gain has the new field `skew_allowance`. Without it, their tests failed. The memorisation guard draws its own sample of 128 tokens, as in 0.5.0.

**Limit.** No interval from a few clients can allow for a rare *client* whose gain is several times the others', unless it spans much of the clip: three clients all miss a quarter of the fleet in 42% of the rounds.
That bound is at least ±2.5 nats for three clients at the default clip, so I rejected it. The same holds for rare chats if `round_seconds` is only a few steps long.

**Tests.** `test_quality_simulations.py` has two more tests, with cohorts from 3 to 2,000, chats of two kinds and 1,000 trials each. 30 of their first 100 cases failed with Student's interval.
`test_job_without_noise_evaluates_several_chats_per_client` was expected to fail for `round_seconds`, and now checks the sample's size for five settings.

**Original scripts.** That one and `budgets/noiseless_evaluation_interval_is_zero` pass.

**Cost.** An interval without noise is at least ±56% of the gain with 3 clients, ±19% with 16, and ±4 to 5% with 100. A cohort of up to 5 spends about 12 steps of 100 on evaluations instead of 3, if it has that many held-out chats.

## Two limits of 0.5.0's tests

**At least 128 tokens per sample.** A sample's limit is again 256 tokens instead of 192, so the minimum holds for each sample unless its next window exceeds 128 tokens. The test asserts that per sample, and without the exception for a `max_length` of 64 and 128.
The exception is necessary. A client with chats of 20 and 256 tokens must sometimes evaluate the first. To reach 128 it could only add a cropped second one, which biases the mean unless it is ignored.

**A private job's error is at least 0.7 of its interval (open).** `test_the_interval_of_a_noisy_gain_fits_a_small_variance` has 0.5.0's population and limits, and is expected to fail at 0.57.
The sums of clients at the clip are distributed around the same mean, and need 0.94 of the width for a coverage of 93%, so no rule on these sums exceeds 0.61.
Clients could send 1 - difference², as an evaluation job does, and an older client's 0 would then mean the largest variance. That changes the words whose norm the privacy guarantee bounds, so it was not tried.
