# The client's update under noise

## The problem

Under a guarantee every update has the same norm, and the noise is proportional to it. So an update should hold as much of the gradient that
all clients share as that norm allows. Adam's path is a poor choice. It gives all values about the same size, and over 8 steps its momentum weighs the
first gradient 15 times as much as the last, so the 8 examples count as about 5.

## Method

`experiments/update_rules/screen.py` trains 8 clients in one batch, with a NumPy stand-in for the scheme: SmolLM2-135M, 8 steps of 128 tokens,
300 rounds with overlap, 11 of 256 stripes, and the noise per value of 2,000 clients, 100M parameters, a multiplier of 5.06 and a correlation of 0.8.
All runs share one seed for the chats and the noise, so small differences are not sampling noise. The loss starts at 2.854, and 0.011 nats are one
point of the reference's gain. A run takes 2.3 core-hours, four fifths of it in bfloat16 matrix products. The shipped trainer takes about 2.7,
so batching the clients saved little. Clear losers were stopped at round 150.

## One server rate for all matrices

The rate times the trained share is 0.13. g is the sum of the round's gradients at the stored weights.

| Update | Round 60 | 150 | 300 |
|---|---|---|---|
| Adam's path | 2.564 | 2.483 | 2.253 |
| Adam without momentum | 2.536 | 2.453 | 2.224 |
| That, at 1.4 times the server rate | 2.641 | 2.588 | |
| That, with local steps 5 times as long | 2.537 | 2.450 | |
| That, without the mean of each matrix's input | 2.589 | 2.508 | |
| That, with each token's gradient normalised | 2.573 | 2.518 | |
| That, with tokens weighted by their probability ^ 0.3 | 2.701 | 2.661 | |
| sign(g) | 2.565 | 2.485 | |
| **sign(g) sqrt(abs(g))** | 2.496 | 2.379 | **2.185** |
| That, with one RMS for all matrices | 2.503 | 2.388 | 2.187 |
| g over the RMS of its steps | 2.532 | | |
| g over the RMS of each row and column | 2.533 | 2.445 | 2.224 |
| That, without the mean input | 2.578 | | |
| That, and each token normalised | 2.606 | 2.552 | |
| g orthogonalised, as in Muon | 2.581 | 2.499 | |
| That, after the row, column and mean corrections | 2.701 | 2.620 | |

The root gains 0.068 nats by itself. I expected most from whitening, which should move norm from directions that have converged to those that have not.
It lost every time, and the more the stronger it was. The job moves the weights as far as one or two passes without noise do, and
over that distance the signal is still in the dominant directions.

## With a rate per matrix

[noise-sensitivity.md](noise-sensitivity.md) has the factors. F is a matrix's Fisher information over the median's. The noise costs 0.11 nats in each run.

| Update | Round 60 | 150 | 300 |
|---|---|---|---|
| Adam without momentum | 2.478 | 2.342 | 2.165 |
| The root | 2.438 | 2.297 | |
| The root, times F ^ -0.25 | 2.432 | 2.290 | 2.115 |
| The root, times F ^ -0.5 | 2.432 | 2.289 | 2.114 |
| The power 0.75, times F ^ -0.5 | 2.429 | 2.288 | 2.115 |
| g, times F ^ -0.6 | 2.448 | 2.311 | |
| The root, with values limited to 8 RMS instead of 4 | 2.429 | 2.288 | 2.114 |
| The root, at a correlation of 0.9 and its 3.5% higher multiplier | 2.589 | 2.452 | 2.140 |

The shipped rule multiplies g by the matrix's rate factor before the root, which is F ^ -0.35 and needs no further constant. A correlation of 0.9 lowers the last version's
variance by a fifth, but raises that of the versions that clients train on by two thirds, and that costs more.

## Costs

- The rule needs one buffer instead of Adam's two. Custom trainers and the JavaScript client may keep any optimiser.
- Unless the weights move within the round, nothing corrects an overshoot. [cohort-quality.md](cohort-quality.md#overshoot) has what that cost, and the fix.
- A client with few chats puts more of its norm on each, which [planted-secret.md](planted-secret.md) measures.
