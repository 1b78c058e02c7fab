# A change of a small cohort paused a healthy job

**Found by** a model tester of training. With two or three clients a round and constant losses, 6 of 12 jobs paused for a rise, and 7 of 12 in release 0.3.0.

**Cause.** The self-pause compared the losses of different clients, and its estimate of the scatter ignores steps. A summary's `is_cohort_changing` also missed replacements, which affected the dashboard too.

**Fix.** Across a change of the cohort, the loss must rise by a factor of at least `exp(1.3 / sqrt(clients - 1))`. That assumes log-normal losses with a sigma of 0.3, and exceeds the default margins
only below 12 clients for the training loss, and 35 for the held-out loss. After five changes, the factor is at most the fourth power of the largest step so far, so similar clients get the plain margin back.
The latest cohort's own losses always have it. A summary also compares its cohort with the previous round's.

A first fix used the margin `1.3 / sqrt(clients)`, which the best and the worst of many small cohorts exceed. It also forgot the previous cohort at a pause or a failover, so
clients that were replaced during a pause paused the job again. A new job runner now starts from the recorded cohort.

A model tester of that fix found two more false pauses:

- Members that went offline stayed assigned if nobody replaced them, which was no change. Now a member that misses two rounds in a row is one, and so is its return. One missed round is not, so that stragglers do not widen the margin.
- A planned replacement flags three rounds, and each counted towards the five changes. Flags now count only if they are three rounds apart, so a cohort that changes in every round gets the plain margin back after about 15 rounds, not 5.

`members_with_lower_losses_that_go_offline` and `a_replacement_that_flags_three_rounds` pause without these fixes. A change counts at its last flagged round: counted at its first, it excused itself as the fifth
(`the_change_that_raises_the_loss`). Both of the tester's scripts pass. The table below was measured before.

Ignoring one missed round then paused a job whose members with high losses missed only round 1, which alone was the best level. So a missed round is a change if it is the first
after a start, a resume or a change. `members_that_miss_only_a_reference_round` pauses without that. A small cohort with a straggler in every round keeps the wider margin for about 15 rounds.

**No rule can separate the two cases.** New clients whose losses are twice as high, and a model whose loss doubles just when they join, give the same reports: no client measures
both versions. So a finished job's reason names a rise that only this margin excused.

**Measured** by direct calls, in 100 jobs of 40 rounds each. Both losses were synthetic and log-normal with a sigma of 0.3, and the cohort changed every 6 rounds.

| Jobs that pause, with the first fix and now | 2 a round | 3 | 10 |
|---|---|---|---|
| Healthy | 24, 0 | 17, 0 | 5, 1 |
| Losses rise by 60% within a tenure | 100, 100 | 100, 100 | 100, 100 |
| They double exactly at the third change | 100, 17 | 100, 79 | 100, 100 |
| They quadruple there | 100, 100 | 100, 100 | 100, 100 |

The assumed sigma is the simulated one, so fleets that differ more will pause more often.

**Tests.** The three on changes of clients in `tests/coordinator/test_divergence.py`, and the two on replacements in `test_reported_losses.py`. The one with a pause failed in two of three
runs before its fix; it needs the first clients to leave no update. One case required a pause for the very history that the expected failure required to pass. It now has a rise to 7.5 instead of 4.

**Cost.** A real rise that coincides with one of the first changes, or is spread over them, must be larger: see the third row.
