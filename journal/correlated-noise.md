# Correlated noise with one parameter

**Problem.** At epsilon 8 with independent noise, a block that is trained ten times ends with ten draws' variance, and the job
learned 49% of what it could. Noise that later passes cancel (DP-FTRL) was known to halve the deviation in a prototype, with a
dense 10 x 10 strategy found by gradient descent. Three parties have to agree on the strategy, one of them a phone in another language, and a job may
have 5,000 passes.

## Strategies

Variance of a block's total noise after the last of ten passes, and the largest before it, for a client that sends each block once.
All have unit columns. The rows without a measured source are calculated.

| Strategy | Last | Largest | In the descriptor | Draws per round | A client's cost |
|---|---|---|---|---|---|
| Independent | 10 | 10 | Nothing | 1 | A count |
| Dense, optimised (the prototype) | 1.86 | 3.0 | passes^2 / 2 numbers | Up to 10 | A matrix product |
| Square root of the prefix sums, not normalised | 3.2 | 3.2 | Nothing | Up to 10 | A matrix product |
| Geometric Toeplitz, 0.8, columns normalised | 2.25 | 3.2 | 1 number | 2 | A matrix product |
| **Gram matrix 0.8^abs(i-j)** | 2.00 | 3.7 | 1 number | 2 | Sum of 0.8^gap over pairs |

The last row came from asking which strategies have an inverse of two diagonals: exactly those whose Gram matrix is that of a Markov
chain. Column p is sqrt(1 - rho^2) e_p + rho times column p+1, and the last column is e_n. So the noise of pass p is
(z_p - rho z_(p-1)) / sqrt(1 - rho^2), with weight 1 on the last pass's own draw. The strategy is non-negative, so a client's worst case is
that all its updates point one way, and dropping a round never raises its cost. That matters, because a client pays for
every update that it creates, counted or not.

## What it costs on an uneven fleet

Real clients repeat blocks, and a repeat in the next pass costs 1 + 2 rho. `experiments/noise_correlation.py` models 20,000 clients that are online
for 120 rounds and away for 200, takes the 2,000 cheapest each round, and reports the last version's noise on the mean, relative to
the dense strategy on an ideal fleet. The dense strategy reaches 1.42 there at a budget of 60.

| rho | Budget 48 | 54 | 60 | 66 | Last pass's cohort at 60 | Mean variance before the last pass |
|---|---|---|---|---|---|---|
| 0.6 | 1.71 | 1.77 | 1.87 | 1.96 | 2,000 | 2.56 |
| 0.7 | 1.57 | 1.58 | 1.67 | 1.75 | 2,000 | 2.67 |
| 0.8 | 1.43 | 1.44 | 1.47 | 1.54 | 2,000 | 3.22 |
| 0.85 | 1.35 | 1.37 | 1.38 | 1.43 | 1,762 | 3.93 |
| 0.9 | 1.27 | 1.29 | 1.30 | 1.32 | 1,309 | 5.47 |

One parameter is within 4% of the dense strategy. The planner tries 20 values and takes the least product of budget and variance. For a
fleet in which every client does every round that gives 0, and for a job of one pass it makes no difference.

## A pass that is not applied

If a pass's noise is left out, its neighbours' terms no longer cancel, and the block ends with about 4.6 more draws' variance.

| Case | Options | Choice |
|---|---|---|
| A stripe has too few clients | Skip it and track the last released pass per stripe; or release its noise alone | The noise alone. That is the same mechanism with a zero input, and needs no state |
| The key holders have released a round, and the leader has lost its sums | Release the noise alone: the operator subtracts it and has the exact sum. Add it to the next pass: the input becomes x_(p+1) - x_p, which the accounting does not cover. Accept the noise | None of them. The leader replicates the masked sums before it asks for the release, so a released round is always applied |
| The aggregators summed other updates than the key holders | Found after the release, by the check words | The check words go with the request, and the key holders refuse before they record |

The second choice costs one more replicated write per round, and deleted the code that waited for released updates to be sent again.

## The sampler

Box-Muller from a 64-bit uniform has gaps in its tail, which a hand-written descriptor with a deviation of 2^28 would widen to
whole integers. The radius now takes 128 bits, so the uniform keeps 53 significant bits down to 2^-75, and the policy limits the
deviation to 2^24. NumPy's samplers were not an option: they take no AES stream, and do not promise the same values in the next version, and a
key holder that drew other noise for a round would leak. An exact discrete sampler does not correlate.

## Checks

`tests/aggregation/test_noise.py` inverts the weights numerically and compares the sensitivity with the charged cost, for rounds in any
order. It also estimates the covariance from drawn noise alone, and finds the charged cost within 3%. The conversion to epsilon agrees with
`prv-accountant` within 0.03.
