# A job that diverges in its first round

Superseded by [paired evaluation](paired-evaluation.md).

The margins below are those of release 0.3.0. [D3](bugs/D3-self-pause-misses.md) has the current rule.

**Problem.** The coordinator pauses a job when the training loss stays above 1.5 times its best level. The
commonest cause of divergence, a learning rate that is far too large, leaves no low level to compare with,
because the reported loss is the mean over a round's steps. SmolLM2 (initial loss 2.9), 2 clients, 8 steps:

| `learning_rate` | Training loss of rounds 1 to 5 |
|---|---|
| 0.01 | 2.7, 3.9, 2.8, 3.4, 3.1 |
| 0.1 | 18.1, 16.7, 27.2, 31.4, 22.7 |

**Options.** Reporting only the first step's loss gives a clean baseline, but one example is too noisy for a
small cohort. Comparing a round's last and first steps compares two different examples, and would discard
honest updates after an easy first example. Neither was built.

**Choice.** The comparison of the last and first steps is only the trigger. The trainer then evaluates the
last example on the untrained block, and reports an infinite loss if its own steps raised that example's
loss above `divergence_factor` times that value plus 2 nats. The update is discarded, and the job pauses when
most of a round's clients report this. At 0.03 it fired in round 1. At 0.01 the model degrades slowly and
nothing fires: `fedlap eval` is the check for that.

## A job that is worse from the start

With `learning_rate = 0.01`, a job `--from` a good version took the held-out loss from 2.43 to 3.50 in 14 rounds and
finished normally. Its training loss had no low level, and 3.50 / 2.43 is below 1.5 as well.

Round 1's summary now keeps the held-out loss of version 0, and three later ones in a row above it by half of the
margin pause the job. Half, because a client measures the same example every time. A paired difference per client would
be sharper, but only the first cohort has seen version 0, and a masked job releases only medians. The check is tested on
these numbers, not on a new training run.

One of 40 clients could also pause a job, because the median of one report was taken, for instance right after a
failover. A median now needs a tenth of the counted clients and at least three.
