# Losses inside the masked sum

Superseded by [paired evaluation](paired-evaluation.md).

Release 0.4.0 replaced this half circle, whose direction is no mean, with [a histogram](bugs/D1-masked-loss-not-mean.md).

**Problem.** The key holders stored each client's exact loss, and the operator's median was one client's exact value. One held-out loss identified a planted
code in ten of ten trials. Under a guarantee no loss was reported at all, so a private job could not pause when it diverged.

The figures are calculated for 2,000 clients, a noise multiplier of 5 and 2% of the budget, as the error of one round's mean near 2.5 nats.

| Encoding | Error | Drawback |
|---|---|---|
| Loss clipped to [0, 8], with the values' correlated noise | 0.15 | Needs a second noisy value for the number of reports |
| Its logarithm, clipped to [0.25, 16] | 0.19 | The same |
| Centred on the previous round's loss | About 0.04 | The assignment must carry the centre, and a jump takes rounds to follow |
| **A point on a half circle, at the angle 2 atan(loss / 2.5), with independent noise** | 0.06 for each of two losses | Precision falls with the square of the loss |

The half circle needs no clipping range, and a missing loss is its centre, so the sum's length is the count. Infinity is its end, so a diverged client
needs no cleartext flag. Independent noise has half the deviation of one pass's correlated noise, no later loss builds on it, and it costs a client no more, since
x^T G x is at least the number of rounds.

One word per coordinate would have wrapped the ring, or had four bits of precision, so each coordinate is spread over 16 words at the value limit.

## One client must not steer it

A median could not be moved by one client, and a sum can. The first draft left these 64 words out of the range check, so one client could have paused any job.
They now all join the check's random sums. Two words at half the ring still cancel there once in 32 tries, so the leader clamps each word to its coordinate's median, plus
the spread that honest clients and noise allow. A guess that this leaves under 0.05 nats was wrong: the test measures 0.13, twice the noise.

## Steps

The header's step count told how many examples a template had produced. It now holds the sixteenths of `local_steps` that the deadline allowed, which is
what the planner needed it for.
