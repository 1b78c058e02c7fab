# What a real cohort learns, and the rules for share and rate

[docs/quality.md](../docs/quality.md) has the method and the final figures.

## The problem

The earlier benchmark trained one or two clients a round on fixed chats. Their sampling noise hid every other effect, so it favoured a server rate of 0.25
and showed 68% at epsilon 8. With 32 clients on new chats, a review found 77% for that default without noise, and 49% at epsilon 8.
The benchmark now trains 16 clients, in the reference too. Its final loss is 1.760, where the review's 32 clients reached 1.737.

## What each change gains at epsilon 8

| Change | Gain | Entry |
|---|---|---|
| Correlated noise and fixed stripes with Adam, at a multiplier of 5.06 | 55% | [update-rule.md](update-rule.md) |
| The root of the summed gradient | +6 | The same |
| A rate per matrix | +6 | [noise-sensitivity.md](noise-sensitivity.md) |
| The multiplier that the real fleet needs: 7.48 over 1.15 times the updates. Also 16 clients for 8, 8 stripes for 11, and the shipped code | -4, to 64% | [privacy-budget.md](privacy-budget.md) |

The goal was 60%, and the stretch goal of 70% is missed. Each 10% less noise is worth about 2 points, so 70% needs a quarter less. Not tried: all
norm weights as trained values, which gave a prototype 1 to 2 points, a correlation below 0.8, and the default 20 steps of 512 tokens.

Loss by round, seed 1:

| Clients | Epsilon | Stripes | Server rate | 60 | 120 | 180 | 240 | 300 | Expected gain | Measured |
|---|---|---|---|---|---|---|---|---|---|---|
| 500 | 4 | 4 | 1.2 | 2.802 | 2.772 | 2.736 | 2.687 | 2.560 | 29% | 27% |
| 500 | 8 | 4 | 2.2 | 2.740 | 2.683 | 2.646 | 2.591 | 2.461 | 39% | 36% |
| 500 | 16 | 4 | 3.9 | 2.646 | 2.565 | 2.527 | 2.467 | 2.345 | 49% | 47% |
| 2,000 | 4 | 5 | 3.8 | 2.599 | 2.500 | 2.456 | 2.402 | 2.286 | 52% | 52% |
| 2,000 | 8 | 8 | 4.3 | 2.487 | 2.379 | 2.318 | 2.256 | 2.156 | 63% | 64% |
| 2,000 | 16 | 8 | 7.5 | 2.376 | 2.260 | 2.198 | 2.135 | 2.040 | 73% | 74% |
| 20,000 | 4 | 8 | 14 | 2.230 | 2.109 | 2.036 | 1.988 | 1.926 | 84% | 85% |
| 20,000 | 8 | 8 | 14 | 2.208 | 2.084 | 2.008 | 1.962 | 1.913 | 84% | 86% |
| 20,000 | 16 | 8 | 14 | 2.209 | 2.082 | 2.007 | 1.959 | 1.915 | 84% | 86% |
| The reference | | 256 | 1 | 2.057 | 1.925 | 1.858 | 1.803 | 1.762 | | |

At 20,000 clients a larger share would pay, but the automatic one stops at 1/32 to bound the upload. The estimate's dependence on `local_steps` is an assumption: all runs had 8.

## Overshoot

A server rate of 4 on a quarter of the values should equal a rate of 1 on all. It did not, because a client's later steps correct the overshoot of its own
earlier ones, and not that of a step four times as long.

| No noise, 2,000 clients, seed 1 | 60 | 120 | 180 | 240 | 300 | Gain |
|---|---|---|---|---|---|---|
| Local steps of `learning_rate` | 2.107 | 1.959 | **2.015** | 1.850 | 1.803 | 96% |
| Local steps 4 times as long, and the update divided by 4 | 2.059 | 1.928 | 1.867 | 1.808 | 1.771 | 99% |

Seeds 2 and 3 showed the same gap at round 60. Under light noise the root of the gradient, which takes no local steps at all, overshot more. I first saw it at
20,000 clients, where epsilon 8 was behind epsilon 4, and lowered the largest rate from 24 to 14. Then distilgpt2 showed that no limit on the rate suits all models:
at its planned 12.5 it ended half a nat worse than at 7.5, and it was as bad at round 20 without any noise.

| Epsilon 8, 8 stripes | SmolLM2, 20,000 clients: round 60 | 120 | 300 | distilgpt2, 2,000 clients, 60 rounds: 8 trained | 4 trained |
|---|---|---|---|---|---|
| The root, at a rate of 24 | 2.305 | | | | |
| The root, at 14 or 12.5 | 2.187 | 2.056 | | 3.335 | 3.138 |
| The root, at 7.5 | | | | 2.831 | |
| Adam with longer local steps | 2.268 | 2.142 | 1.963 | 2.722 | 2.763 |
| **The root, with moving weights** | 2.208 | 2.084 | 1.913 | 2.861 | 2.767 |
| The reference | 2.057 | 1.925 | 1.762 | 2.456 | |

The first two SmolLM2 rows trained 16 clients and were stopped, and the next two trained 8. With moving weights, each step moves the working copy along its own root, so far that
the mean position is the server's step. The summed gradient is then that of an implicit step, which damps the sharp directions. It removes most of distilgpt2's loss at little cost to SmolLM2.
Adam is 8 points better for distilgpt2 in one run and equal in the other, and 5 worse for SmolLM2, so the choice is close. I took the root because a guarantee then has one rule.
The weights move only above a block rate of 0.25. Below it I did not measure them. Without noise, distilgpt2 reaches 2.483, or 98%.

In the screening runs, with a tenth of the noise and a rate of 19, Adam without momentum ended at 1.911 and the static root at 1.942. Adam without momentum and with longer steps is untested.

## Small cohorts

Every value is trained, without noise.

| Clients | Rounds | Server rate | Final loss | Drift |
|---|---|---|---|---|
| 2 | 60 | 0.27, 0.6 | 2.320, 2.253 | 0.21, 0.42 |
| 2 | 300 | 0.27, 0.6 | 2.042, 2.010 | 0.41, 0.66 |
| 4 | 60 | 0.5, 0.85 | 2.208, 2.169 | 0.34, 0.44 |
| 4 | 60 | The reference | 2.168 | 0.51 |

Sampling noise adds up like sqrt(passes / clients), so the rule is its inverse, with the factor that gives two clients 0.5 over two passes as before. It gives up about 5% of the gain
for a quarter to a third less drift. A job that sets `learning_rate` keeps a rate of 1, as in 0.2.0: a lower one made the custom trainer's example miss its loss.
Cohorts of 5 to 499 without noise were not measured.
