# F1: an evaluation's mean or interval was wrong

**Found by** model testers. With one set withheld, 100 clients that all measured +0.200 gave +0.157 ±0.017 (`history/withheld_set_biases_evaluation`).
Differences below 0.022 nats gave ±0.000, so `--fail-if-worse` failed on chance (`budgets/noiseless_evaluation_interval_is_zero`). A plain job ignored `gain_clip` (`scheduler/plain_job_ignores_gain_clip`).

**Cause.** No interval was ever compared with the truth beyond a few large cohorts. A withheld set counted as a set of zeros, and numerator and denominator were clamped apart.
Squares round to 0, and nothing allowed for that per client. A gain took the error of a median of three when one set remained.

**Fix.** Withheld sets are omitted. An evaluation states the mean of all released clients, and clamps that ratio to the median of three sets' ratios. Both kinds of job use
`compute_square_deviation`, which takes every square to have been rounded down. A private training job sends no squares, so its interval allows for the largest variance within the clip instead of assuming 0.3 nats.
The simulations found one more omission: a private evaluation's random rounding. At epsilon 100 and 2,000 clients, 40% to 65% of the intervals held a tiny mean.

A plain job with `gain_clip` is refused. Applying it would be wrong for clients of 0.5.0, and for a running job: they divide by 4, and the server would multiply by the setting.

**Wrong guess.** I floored each noisy set's count at 0, to limit a forger. That biased the count upwards, and an evaluation without held-out chats got a result. The floor is three deviations below 0.

**Tests.** `tests/coordinator/test_quality_simulations.py`: 11 cohorts from 3 to 2,000, three populations and both kinds of job, with 1,000 trials each. `test_quality_reports.py` has the refusal.
The audit's recomputation follows the new clamp.

**The limits on the width.** A private training job's sums hold no squares, so an interval that holds for every population must hold for the one with the same mean and every client at the clip.
The simulations allow twice the needed width. Only 2,000 clients at epsilon 100 exceed that, with 2.2. There the test shows that the population at the clip needs more than twice the width, and allows 1.15 times what it needs.
`test_statistics.py` keeps its limits of 0.7 and 1.15 for the error over the width. They apply to the population at the clip, and to the former one with a deviation of 0.2
once the allowance for the variance that it lacks, clip² - mean² - 0.2², is subtracted. Without that subtraction its ratio is 0.57.

**Original scripts.** All three pass.

**Cost.** A private job's gain has a wider interval: up to about three times the needed width where sampling outweighs the noise. Without noise, no spread below 0.022 nats is resolved at the default clip.
