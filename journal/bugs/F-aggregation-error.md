# F: three limits on `aggregation_error` were dropped

**Found by** a model reviewer of the history. Commit 6ee3f56 removed them when the scenarios moved to the private scheme. A missed goal also left the exit code of
`run_scenarios.py` at 0.

**Cause.** The figure excludes the noise, but under a guarantee it includes a change of scale. Each update is scaled to the clipping norm and the divisor is
`clients_per_round`, so surplus updates lengthen the step, and stripes that slow clients omit get a shorter one. A divisor by senders would amplify those stripes' noise.

| Shortened run, on an overloaded machine | `aggregation_error` | `rescaled_aggregation_error` | Old limit |
|---|---|---|---|
| `wide`: 4 rounds, 2,600 clients, blocks of 100,000 | 0.037 | 0.003 | 0.05 |
| `main_job`: 5 rounds, 8,000 clients, blocks of 100,000, no faults | 0.156 | 0.022 | 0.06 |

**Fix.** `wide` and `full_size` have their limit of 0.05 again. The main job **misses its old limit**, by the scheme's design. That limit now applies to
`rescaled_aggregation_error`, which fits one factor to each range of stripes with the same senders, and so measures rounding and sampling as before. The unscaled figure
has the new limit 0.2. A missed goal gives exit code 1.

**Not measured.** The three scenarios at their full size, which needs more cores than were free.

**Tests.** `errors_exclude_the_noise_and_show_a_coarse_rounding` in `tests/audit/test_privacy_checks.py`: levels that are 100 times too coarse raise the rescaled
error from 0.012 to 0.50. `tests/simulation/test_goals.py` exceeds each limit.

**Cost.** `report.json` has one more key.
