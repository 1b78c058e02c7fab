# K30: a job of few local steps diverged for all its rounds

**Found by** a model tester. With `local_steps = 2`, evaluations were 50 rounds apart, so a job of 40 rounds never paused (`leads/short_steps_disable_self_pause`).

**Cause.** The interval was 100 steps, whatever the job's length.

**Fix.** After a recent evaluation, more of that kind follow every quarter of the job, but at least 5 rounds apart. No gap in a job of 12 rounds or more then exceeds half of it.

**Not taken.** A shorter interval. Clients compute the schedule, and those of 0.5.0 would report a difference in the unit of another clip. The additional evaluations keep all earlier ones, and have the clip of the one before.
Such a client sends no difference for them, or in a private job repeats its last one, which only delays a pause. The stated gain uses none of them.

**Tests.** `test_quality_reports.py`. The limit on the number of evaluations in `protocol/test_evaluation.py` allows four more for such jobs.

**Cost.** At most four more evaluations a job, each as long as about three steps.

## The stated threshold ignored dropouts

**Found** by repeating the script, which had missed its pause in 1 of 20 runs. With six copies on three cores, 28 of 30 runs paused, at version 23 or 33. The other two kept their statistics:

| End | Rise at versions 21, 31 and 38, nats | Cause |
|---|---|---|
| `finished` | 0.084, 0.110, 0.128 | No bug. The rise stayed below the stated 0.14. Slow uploads omit stripes, so the script's rise follows the unmasked share (correlation 0.999), which averaged 43% |
| `finished_diverged` | 0.119, 0.149, 0.170 | Round 33 committed with 3 of 6 updates. Three clients need 0.26, but the status had stated 0.14 |

The first missed run has no logs. Its figures fit the second row: a simulation gives its 0.15 nats with three updates in round 33.

**Cause.** The threshold assumed that every later evaluation has as many clients as the latest. Without noise one round reports it, and that round can have `min_updates`.

**Fix.** The threshold is for the fewest updates among the last 32 rounds. The decision to pause is unchanged, and so are jobs with noise, which repeat each report over several rounds.

The script's job was simulated 300 times for each probability of a dropout. A lasting rise of the stated threshold began after round 5, 15, 25 or 35. No job without a rise paused.

| Probability that a client misses a round | 0 | 2% | 10% | 20% | 30% |
|---|---|---|---|---|---|
| Undetected of 1,200, before | 0 | 34 | 146 | 235 | 263 |
| After | 0 | 2 | 2 | 1 | 0 |
| Median threshold after, nats | 0.14 | 0.16 | 0.2 | 0.27 | 0.27 |

On real processes, three clients were stopped in rounds 7 to 10 and from about round 31. Before, the status stated 0.14, and that rise ended as `finished`, in one run. Now it states 0.27, and that rise paused the job in 3 of 3 runs.

**Test.** `test_a_rise_of_the_stated_threshold_is_detected_with_random_dropouts`. Before the fix it missed 13 and 23 of 100 rises.

**Limits.** The figure is a forecast, and the manual states its assumption. If clients miss only evaluation rounds, the history has few examples: at 10%, 76 of 1,200 rises go undetected, against 150 before.
It does not foresee a set that falls below the minimum sum size. The script can still exit with 1 on a busy machine, because its rise is close to the threshold.

**Not taken.** The threshold of `min_updates`. A cohort of six that never loses a client would state twice the rise that pauses it.

**Cost.** One small round raises the stated figure for 32 rounds.
