# F2: the self-pause missed rises silently, stated a false threshold, and miscounted

**Found by** model testers.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `scheduler/self_pause_blind_with_two_withheld_sets` | A rise of 1 nat ended as `finished` | A withheld set scored minus infinity | The median is over the released sets |
| `scheduler/stated_pause_threshold_is_too_low` | "0.2 nats", and no pause at 0.9 | The figure was that of all past evaluations pooled | See below |
| `scheduler/small_cohort_never_pauses_on_clear_rise` | Three clients rose by 0.25 without a pause or a note | The prior deviation was stated nowhere | Every job states its threshold. The prior stays, because three clients can agree by chance |
| `losses/small_gain_clip_disables_self_pause` | A slow rise of 0.23 went unseen | The clip was below the margin | A clip below two margins is refused, and the planned one is raised to that |
| `budgets/minority_of_diverged_clients_pauses_job` | 14 of 30 were "at least half" | The median of three sets' shares had no sampling error | The share of all released clients, within a bound of the median. Withheld clients add a sampling error |
| `leads/watch_succeeds_for_diverged_job` | Exit status 0 | Only the phase was tested | `has_succeeded` decides for `job watch` and `wait_for_job`. The list and both exports say so |

**The threshold** is now the rise that begins with the next version, lasts, and is the same for every client. `feedback/pause_threshold.py` computes it from the evaluations that remain, and takes the lower of two checks:
the next recent evaluation, for the clients that had joined, and the remaining total ones. Each adds the gain since its reference, two standard errors for the power, and what the clip cuts off.
It errs upwards: the benchmark's job of 2,000 states 0.5 to 0.6 in the rounds in which 0.2 pauses it.

**Wrong guess.** I added the allowance for rounded squares to the prior, which delayed a slow rise's pause by ten rounds. The larger of the two applies.

**Tests.** `tests/coordinator/test_quality_simulations.py` injects the stated threshold into 20 jobs for each of 11 cohorts, with and without an earlier gain, and runs each job on without a rise. `test_quality_reports.py` has the rest.
Three tests of `test_quality.py` expected no limitation for two to four clients, which was the bug. They now expect the threshold, or another cause than missing clients.

**Original scripts.** All pass.

**Cost.** With one released set, a forger in it decides the pause, as in a [small job](r6-K14-forged-self-pause.md). A forger can move the diverged share by up to a quarter. `wait_for_job` raises for `finished_diverged`.
