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

## Rates

`python -m benchmarks.privacy.self_pause --seeds 200` runs jobs of 300 rounds under the default policy, at 100 and at 2,000 clients a round. The losses are synthetic, and
change after round 50. It calls the encoder, the decoder and the check directly, without a cluster. A copy with the old calls measured 4d3e2e4.

| Healthy jobs that pause, of 200 | 100: 4d3e2e4 | Now | 2,000: 4d3e2e4 | Now |
|---|---|---|---|---|
| Constant 2.5 | 0 | 0 | 0 | 0 |
| Constant 6 | 124 | 0 | 0 | 0 |
| Constant 0.3 | 0 | 0 | 0 | 0 |
| Falls from 4 to 2 | 1 | 0 | 0 | 0 |
| 15% have a held-out chat | 0 | 0 | 56 | 0 |
| 10% are not finite | 2 | 0 | 0 | 0 |

| Diverging jobs that do not pause, of 200 (the others' median delay in rounds) | 100: 4d3e2e4 | Now | 2,000: 4d3e2e4 | Now |
|---|---|---|---|---|
| From 2.5 to 5 | 0 (8) | 0 (13) | 0 (3) | 0 (3) |
| From 2.5 to 10 | 0 (3) | 0 (5) | 0 (3) | 0 (3) |
| From 2.5 to 100 | 0 (3) | 0 (8) | 0 (3) | 0 (3) |
| From 2.5 to 25, widely spread | 0 (4) | 0 (18) | 0 (3) | 0 (3) |
| From 2.5 to 300, widely spread | 0 (3) | 0 (9) | 0 (3) | 0 (3) |
| Slowly from 2.5 to 5 | 31 (169) | 10 (180) | 0 (94) | 0 (131) |
| Only held-out, from 2.5 to 4 | 74 (48) | 170 (148) | 0 (8) | 0 (16) |
| 60% are not finite | 0 (8) | 0 (4) | 0 (3) | 0 (3) |

At 100 clients, a large rise now takes longer to pause, and a rise of the held-out loss alone is missed more often. The old check understated those values' errors,
which is also why it paused healthy jobs. The slow rise reaches the factor 125 rounds after its start.

**Tests.** `tests/coordinator/test_divergence.py`, whose cases for the floor, the slow rise, the scatter and the committed majority fail with the old check.
`divergence_and_last_loss_do_not_wait_for_the_held_check_in` in `tests/client/test_machine.py` and `only_a_resumption_after_a_divergence_accepts_the_risen_loss`
in `test_reported_losses.py` fail on 4d3e2e4. The old case that a rise from 0.1 to 0.3 must not pause was the floor, and is gone.

**Original scripts.** All three pass, as do `diverged_majority_not_paused --overlap` and `pause_hides_divergence`.

**Cost.** One more check-in for a divergence and, in a plain job, at the end of a tenure, or every round without overlap. On a busy machine the check takes 0.6 ms per commit at 300 rounds and 9 ms at 10,000,
against 0.08 ms. A finished job's verdict is cached.
