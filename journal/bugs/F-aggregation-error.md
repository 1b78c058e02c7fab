# F: three limits on `aggregation_error` were dropped, and the main job misses its own (open)

**Found by** a model reviewer of the history. Commit 6ee3f56 removed them when the scenarios moved to the private scheme. A missed goal also left the exit code of
`run_scenarios.py` at 0.

**Fix.** All three limits are back, and a missed goal gives exit code 1. `rescaled_aggregation_error` fits one factor to each range of stripes with the same senders, and so measures rounding and sampling alone. The main job limits it too.

| Shortened run, on an overloaded machine | `aggregation_error` | `rescaled_aggregation_error` | Limit |
|---|---|---|---|
| `wide`: 4 rounds, 2,600 clients, blocks of 100,000 | 0.037 | 0.003 | 0.05 |
| `main_job`: 8 rounds, 8,000 clients, blocks of 100,000, no faults | 0.164 | 0.022 | 0.06 |

**Why the main job misses it.** The measure is right: it subtracts the noise, and the system does shorten the step. Under a guarantee each update is scaled to 0.8 of a typical norm, and the divisor is
`clients_per_round`. In that run 36% of the clients sent the last stripe. A calculation from its updates' widths and steps gives:

| Divisor | Scale | Error without noise | RMS of the noise, relative |
|---|---|---|---|
| `clients_per_round`, as shipped | 0.8 | 0.159 | 1 |
| The same | 1 | 0.143 | 1.25 |
| The stripe's senders | 0.8 | 0.050 | 3.0 |
| The same | 1 | 0.087 | 3.8 |

**The attempt that was not shipped.** Dividing by the senders meets the limit in that run, but not in its first round, in which nearly all clients ran every step: 0.073. And it makes the committed mean worse. The main job's draws of noise already have 1.4 times
the RMS of one update, and they would triple to remove an error of 0.1. Passes with different divisors would also [stop cancelling](../correlated-noise.md) each other's noise. No scale suits both kinds of round, since the updates' norms are private.

**Not measured.** The three scenarios at their full size, which needs more cores than were free.

**Tests.** `mean_without_its_noise_meets_the_main_jobs_limit_with_slow_clients` in `tests/aggregation/test_masked.py` is expected to fail under a guarantee, and passes without one.
In `errors_exclude_the_noise_and_show_a_coarse_rounding` in `tests/audit/test_privacy_checks.py`, levels that are 100 times too coarse raise the rescaled error from 0.012 to 0.50. `tests/simulation/test_goals.py` exceeds each limit.

**Cost.** `report.json` has one more key, and `run_scenarios.py main_job` exits with 1.

## With a norm per update

Under a guarantee the reference is now the job's own estimator: every update at its [stated norm](../update-norms.md) over **all** stripes, summed and divided by the job's divisor. Normalising an update is the algorithm, and no error.
What remains is rounding, and the stripes that clients omit or that the key holders withhold. **That part is still open.**
A run of 300 clients a round on an overloaded machine had 0.142, and 0.084 after rescaling. In 7 of its 20 rounds, fewer clients than the minimum sum size sent the last stripe.

Making slow clients send more was tried in the fleet model, with 200 of 2,000 clients and 100 rounds:

| Fewest stripes that a client sends | Ratio | Slowest links' share of the steps | Updates with the last stripe |
|---|---|---|---|
| **A quarter** | 1.065 | 0.244 | 65% |
| Three quarters | 1.118 | 0.221 | 71% |
| All | 1.170 | 0.185 | 100% |

Two other fixes were not built. Fast clients could weight each stripe by the inverse of its senders' share, but with equal noise on all stripes, equal weights give the most signal. Random stripes per client would remove the bias between stripes,
and with it the format in which a shorter update is a prefix. With the default `upload_bits`, no modelled client omitted a stripe.

Two more were calculated from the widths of the table's first row, whose stripes lack a share of their step with an RMS of 0.17. A narrow update pays for the whole norm, and could be scaled up to it: that recovers 5% of the signal,
but the leading stripes then overshoot, and the RMS stays 0.17. Dividing a block's summed passes by their senders would keep the noise cancelling, but the last stripe would get 1.5 times the noise for no more signal.
Only a first stripe that differs between clients, with that scaling, brings the shortfall down to about 0.07.

**Decision.** No option meets the limit of 0.06 without a cost, so the divisor stays fixed.

| Option | Error or shortfall | Cost |
|---|---|---|
| **As shipped** | 0.14 to 0.17 | None |
| Divide each stripe by its senders | 0.05 to 0.07 | Three times the noise, which then no longer cancels between passes |
| Divide a block's summed passes by their senders | Not calculated | 1.5 times the noise on the last stripe, for no more signal |
| Every client sends all stripes | No stripe is omitted | A ratio of 1.170 for 1.065, and a quarter less of the slowest links' steps |
| A first stripe per client, scaled to the whole norm | About 0.07 | A new update format, and a stripe's senders no longer nest, which the minimum sum size relies on |

Those errors are from shortened runs. The whole `main_job`, over 300 rounds, later measured 0.047, within its limit.
