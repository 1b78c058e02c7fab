# Rounds per client in a large fleet

**Problem.** Every budget was sized for at least one pass, 30 rounds, so a million clients got the noise of 100,000. The stated reason was that a shorter stay would download more than it uploads.
That was wrong by a factor of three: under a guarantee a patch has 6 bits per trained value, and an update 20 or 24. And a jump from version 0 is no larger than a patch, 0.175 against 0.195 bits per parameter, because the noise cancels.

## The rule

A stay of `t` rounds needs noise proportional to `sqrt(t)`, and costs `1 + c / t` times a round's bytes, where `c` is 6/26 of the block count: 7 for 30 blocks. The planner first took the `t` with the highest block rate per byte, as below, and now takes that [per phone-hour](hours-to-quality.md#the-defaults).
While noise limits the rate, that is `t = c`, at which the catch-up equals the rounds' own traffic. Once the rate reaches its cap, a longer stay wins, so a small model or a huge cohort keeps the 30 rounds.
`t` is at least 7, which the check-in rate was sized for, and a budget pays for `1.5 t` rounds. The scheduler's catch-up budget follows `mean_rounds`. Otherwise the whole first cohort would run out in one round.

Planned noise per unit of mean norm, for 300 rounds and blocks of 100M parameters. It includes [the norm per update](update-norms.md).

| Job | Before | Now | Planned rounds |
|---|---|---|---|
| 2,000 of 20,000, epsilon 8 | 12.2 | 9.3 | 42, as the fleet's size requires |
| 2,000 of 200,000, epsilon 8 | 5.4 | 3.2 | 8 |
| 6,500 of 1,000,000, epsilon 2, delta 1e-6 | 18.3 | 11.1 | 8 |

In a [rehearsal](rehearsal.md) of the last job, 256,000 phones took part. Each sent 79 MB and received 121 MB, which is about 14 MB per update.
With SmolLM2's measured sensitivity that job is at the largest server rate, 14, so a still shorter stay would need more stripes as well. That was not run.
Neither the ratio nor the traffic of such short stays has been measured on real processes at this scale.
