# A norm per update

**Problem.** The noise was sized for a client that spends its whole budget. On the uneven fleet the mean client spent 43%: clients took 6 to 83 rounds, and all sent the same norm.

## The rule

A client pays for a fixed number of rounds, `budget / budget_per_round`. With `m` of them left, a round gets the share `1 - (1 - 1/m)^k` of the remaining budget, or `1 / (the job's remaining rounds)` if that is more.
If a client reaches round `n` with probability `S(n)`, the expected sum of its norms is largest for norms proportional to `S(n)`. The rule is that optimum for `S(n) = (1 - n/M)^a`, whose mean gives
`k = 2 M / mean rounds - 1`. So the planner needs no fitted constant for `k`, and a fleet in which every client takes every round gets `k = 1`: the earlier behaviour.

Signal per unit of noise, over that of a constant norm, on participation traces of the shipped scheduler: 200 of 2,000 clients, 300 rounds.

| `k` | 1 | 2 | 2.5 | 3 | 4 |
|---|---|---|---|---|---|
| The main job's fleet, two seeds | 1.18, 1.18 | 1.26, 1.27 | 1.28, 1.28 | 1.28, 1.29 | 1.27, 1.28 |
| Always online | 1.19 | 1.30 | 1.33 | 1.34 | 1.35 |

A prototype with five fitted parameters, one of them the phone's speed, had reached 1.27. These gained nothing worth their code:

| Variant, at `k` = 2.5 | Signal |
|---|---|
| **The cap is a fresh client's first norm**, 2.2 times the old one | 1.264 |
| A cap 1.5 times as high, for clients that join late | 1.273 |
| Spending three times as fast near the job's end | Within 0.002 |
| A repeat of a block counts 0.3, 0.6, 2 or 4 times its price | 0.005 to 0.034 less |

### The client spends the plan's budget, not its own

The key holders also charge the open rounds of a cancelled job, which a client may never have paid. A continuation is planned from their smaller remainder, but the client divided its own larger one among the rounds.
So they refused round 3 of 3, and the job stalled. With equal norms that could not happen, because a round's cost did not depend on the remainder.
The descriptor now states `planned_rounds`, and a client spends its budget in parts of that many rounds, each within `planned_rounds` x `budget_per_round`. Every client on which the plan relies is then admitted to the planned rounds,
whatever its own ledger says, and one with a larger budget starts another part. A limit of `budget_per_round` times the client's own number of rounds would have sufficed only for a client that can pay for every round of the job.

## The unit is the largest norm

`clip_level` and `noise_multiplier` now refer to the cap, and `norm_factor` only lowers a norm. So the ring, the noise, the blinding, the range check and the policy's checks did not change.
The sum's divisor is `clients_per_round` x `mean_norm`, a planned constant: a divisor that followed each round's norms would stop the noise from cancelling. The first pass therefore moves about 1.7 times as far as the mean one.

The range check does not follow the stated norm. Most of its limit is the blinding's allowance, and a harmful client would state the cap. It could also state 0 to take part for ever, so the key holders limit a subject's rounds as well as its cost.

The statistics keep their amplitude, and cost a constant. Scaling them would have weighted every mean, and their amplitudes are as low as two levels.
Their noise is independent, so they no longer pay for repeats. Their squared norm is 112. I once changed the test's constant to 172, and it passed with both, because the statistics are a small part of the total cost that it checked. Their noise now has its own test.

## Why epsilon still holds

1. For one block the operator sees `x + C^-1 z`, which is equivalent to `C x + z`, because `C` is lower triangular and invertible. Row `i` of that is a Gaussian mechanism with fresh noise, released in pass `i`.
2. Row `i` has the sensitivity `s_i = sum_j C_ij w_j` for a client with the norms `w`, since `C` is non-negative. Only `w_1` to `w_i` enter it. Each is a function of the descriptor, the client's earlier costs and its assignments, so it is fixed
   by the operator's view before row `i`. It is the same in both neighbouring jobs, which differ only in the client's values and statistics.
3. The client and the key holders keep `sum_i s_i^2 = |C w|^2`, over all rows including the later ones, plus the statistics' costs, within the budget. A later norm only adds to it.
4. That is a filter for Gaussian differential privacy. Such a filter has the parameters of non-adaptive composition: Smith and Thakurta, *Fully Adaptive Composition for Gaussian Differential Privacy*, arXiv 2210.17520.
   Koskela and others treat individual costs in arXiv 2209.15596. I read both abstracts, and not the proofs.

The choice of rounds was already adaptive, with norms in {0, 1}. `test_noise.py` inverts the key holders' draw weights numerically, gives `prv-accountant` one Gaussian mechanism per row for a client that spends everything with unequal norms, and gets epsilon 8 within 0.05.
That checks one sequence of norms. A second test lets the operator invite the client by the likelihood ratio of the sums so far, in 100,000 jobs of 12 rounds, and takes the ratio from the noise's covariance alone.
The operator who goes on while the evidence is for the client reaches 96 to 99% of the library's delta at each epsilon from 0 to 4, and neither operator exceeds it. With the overlap left out of the cost, the test fails.
Deltas near 1e-6 are too rare to sample, and rest on step 4. The audit recomputes `|C w|^2` from the Gram matrix, and checks each update against its stated norm.

## The ledger needs no norms

I had planned a column of norms in the key holders' ledger. But with the overlap `o = sum_j rho^gap w_j`, a round's values cost `(o + w)^2 - o^2`, so the next overlap obeys `o'^2 = rho^2 (o^2 + cost)`.
It is an increasing function of the recorded costs alone. A merge that counts a cost twice therefore errs towards refusing, and the key holders, who see a subset of a client's updates, never charge it more than it charged itself.

The identity needs a block's passes in order. So a round is refused once a later pass of its block is charged. Open rounds are of different blocks, so only a service that goes back in time meets that rule.
A second envelope of a round with a larger norm, as after a reinstallation, pays the difference.

## What it simplified, and what it costs

A repeat of a block now lowers a norm, and not the number of rounds. So a client reports a count, and the leader's tables of consecutive and scattered costs are gone.
A first version reported only the last paid round. A client that skipped round 3 and paid for round 4 with the last of its budget then looked stalled instead of spent, which an existing test found.

- Clients now spend about two thirds of their budgets, so a continuation of a finished job has less left.
- If far fewer clients take part than planned, all use their last rounds, and the last passes carry little signal.
- Relative to the mean norm, the range check's limit fell from 26 to 23 in the main job. It rose from 13.0 to 13.8 for 12 of 20 clients, who gain nothing from the rule.
