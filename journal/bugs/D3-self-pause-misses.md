# D3: the self-pause missed real divergence

**Found by** model testers of training and of the core.

| Missed | Cause | Fix |
|---|---|---|
| A diverged majority whose minority could commit | The report waited in a held check-in, and only open rounds were checked | It ends the check-in, and committed rounds count too |
| A plain job's last loss | The same wait | The loss of a client's last assigned round ends it too |
| Any rise below 0.5 nats | An undocumented floor stood for the scatter | The curve's own scatter, from medians of its differences |
| A slow rise | The best level was that of the last 100 rounds | That of the whole job |
| Any rise around an ordinary pause | Every resumption accepted the losses so far | Only one after a divergence does: `accepted_version` |

The best level is an upper confidence bound, because the lowest of many noisy means is too low. The last 3, 10 or 30 values must exceed it by the
factor, and by four standard errors. The first estimate of the scatter was Gaussian and capped: it paused 26 of 30 healthy synthetic jobs whose losses were log-normal
with a sigma of 0.8. In logarithms it pauses 3, and misses a fivefold rise in 3. Slow swings remain: with a sigma of 0.2 and a correlation of 0.8 between
rounds, 14 of 30 pause, since their loss does stay above the factor. At a level of 2.5, 4d3e2e4 paused 28.

## Pooled rounds

The first fix (47fad43) was a regression at 100 clients: it missed most rises of the held-out loss alone. It took medians of each round's ratio of two noisy sums, and dropped the third of the rounds whose count
was not significant. A job of three clients at epsilon 8 also went from 2.8 to 16.4, and ended as plain `finished`.

- Each summary keeps its unbiased bins. `pooled_losses.py` compares their sums over the first and the latest rounds, for window lengths from 1 to 256. The threshold grows with the number of windows,
  and a spike of one or two rounds is left out. A cohort that outweighs a forger is not pooled.
- Where the losses' share of the budget is at its limit, below about 820 clients, an evaluation round gives the held-out loss up to 80% of the squared norm instead of half (`held_out_share`). The sensitivity and the budget stay.
- `final_verdict.py` names in a finished job's reason what was not checked. The status table and the dashboard state the rise that can be missed.

Failed attempts, at 100 clients: one threshold of 3.6 standard errors for all windows paused 14 of 100 healthy jobs. Pooling without the new split missed 9 of 100 held-out rises. A margin on the estimate alone paused
25 of 40 jobs whose loss rose by 28%. Not built: a comparison with each client's own first loss, since a client that joins after the rise has no earlier one, and a slow rise spans many tenures.

**What the noise provably hides.** If a rise moves the sum by `d` standard deviations, a rule with 1% false pauses misses `Phi(2.33 - d)` of such rises. Three clients with a multiplier of 3.6 have a deviation of 6.5 clients a bin.
Fifteen rounds before any rise and fifteen after it give `d` = 1.8, so 70% are missed, and 42% with the best encoding of that norm. At 100 clients, a held-out loss of 4 from version 1 on has only version 0's one value of 2.5
as its reference. That gives `d` = 2.2 however long the job runs, so over half are missed.

## Rates

`python -m benchmarks.privacy.self_pause --seeds 200` runs jobs of 300 rounds under the default policy. The losses are synthetic, and change after round 50. It calls the encoder, the decoder and the check
directly, without a cluster. A copy with the old calls measured 4d3e2e4. The last column has 100 jobs, and all others 200.

| Healthy jobs that pause | 100 a round: 4d3e2e4 | 47fad43 | Now | 2,000: 4d3e2e4 | 47fad43 | Now |
|---|---|---|---|---|---|---|
| Constant 2.5 | 0 | 0 | 0 | 0 | 0 | 0 |
| Constant 6 | 124 | 0 | 1 | 0 | 0 | 0 |
| Constant 0.3 | 0 | 0 | 0 | 0 | 0 | 0 |
| Falls from 4 to 2 | 1 | 0 | 0 | 0 | 0 | 0 |
| The same, and rises to 2.4 | | | 0 | | | 0 |
| Only training, from 2.5 to 3.2, which is below the factor | | | 8 | | | 0 |
| 15% have a held-out chat | 0 | 0 | 0 | 56 | 0 | 0 |
| 10% are not finite | 2 | 0 | 1 | 0 | 0 | 0 |

| Diverging jobs that do not pause (the others' median delay in rounds) | 100 a round: 4d3e2e4 | 47fad43 | Now | 2,000: 4d3e2e4 | 47fad43 | Now |
|---|---|---|---|---|---|---|
| From 2.5 to 5 | 0 (8) | 0 (18) | 0 (5) | 0 (3) | 0 (3) | 0 (3) |
| From 2.5 to 10 | 0 (3) | 0 (5) | 0 (4) | 0 (3) | 0 (3) | 0 (3) |
| From 2.5 to 100 | 0 (3) | 0 (9) | 0 (3) | 0 (3) | 0 (3) | 0 (3) |
| From 2.5 to 25, widely spread | 0 (4) | 0 (23) | 0 (12) | 0 (3) | 0 (3) | 0 (3) |
| From 2.5 to 300, widely spread | 0 (3) | 0 (9) | 0 (9) | 0 (3) | 0 (3) | 0 (3) |
| Slowly from 2.5 to 5 | 31 (169) | 18 (190) | 0 (146) | 0 (94) | 0 (131) | 0 (131) |
| Only held-out, from 2.5 to 4 | 74 (48) | 190 (196) | 4 (46) | 0 (8) | 0 (16) | 0 (16) |
| 60% are not finite | 0 (8) | 0 (4) | 0 (5) | 0 (3) | 0 (3) | 0 (3) |

The thresholds were chosen on these scenarios. The slow rise reaches the factor 125 rounds after its start.

**Tests.** `tests/coordinator/test_divergence.py`, whose cases for the floor, the slow rise, the scatter and the committed majority fail with the old check.
`divergence_and_last_loss_do_not_wait_for_the_held_check_in` in `tests/client/test_machine.py` and `only_a_resumption_after_a_divergence_accepts_the_risen_loss`
in `test_reported_losses.py` fail on 4d3e2e4. The old case that a rise from 0.1 to 0.3 must not pause was the floor, and is gone.

The tests of pooled rounds and of the final reason in `test_loss_histograms.py`, and `hides_no_rise_of_the_held_out_loss_alone_at_100_clients`, fail on 47fad43.

**Original scripts.** All three pass, as do `diverged_majority_not_paused --overlap` and `pause_hides_divergence`.

**A pooled majority was relative to the job's mean cohort,** which a model tester saw by reading. So 35% of a cohort that had tripled paused the job, and 80% of one that had shrunk did not. Each round now has its own count.
Both cases of `a_pooled_majority_is_relative_to_each_rounds_own_cohort` fail without that.

**Cost.** One more check-in for a divergence and, in a plain job, at the end of a tenure, or every round without overlap. On a busy machine the check of a private job takes 2.6 ms per commit at 300 rounds and 19 ms at 10,000,
against 0.08 ms in 4d3e2e4. A finished job's verdict is cached. A noisy loss adds about 100 bytes to its summary. With the new split, an evaluation round's training loss has 1.6 times the error, and below
about 150 clients it usually has no value. Jobs without `held_out_share` keep their encoding.
