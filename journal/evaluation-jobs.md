# Evaluation jobs

## A job of one round

Version 0 is the candidate, the descriptor names the baseline's blocks, and the round ends with a manifest that changes nothing. The sum, the range check, the accounting and the key holders are those of a training job.

- An update has one or a few stripes of zeros, about 1 MB for a block of 100M parameters by calculation. Without values the range check would need a second form. They take 1% of the cost.
- The statistics' norm is at most a training update's, so the key holders need not know the kind.
- `--by` submits one job per value. Rounds per value would have needed a scheduler that changes its eligibility.

## Precision and forgers

I first chose one sum, because three have 1.7 times the noise. But at epsilon 0.5 the range check's blinding lets one forger weigh about 1,000 clients: in a simulated job of 700 it moved -0.11 to the clip of +0.5.

| Estimate at 2,000 clients, deviation 0.3, clip 0.5 | 95% interval | One forger |
|---|---|---|
| One sum | ±0.013, by calculation | About 0.25, by calculation |
| Median of three sets | ±0.018, by calculation | Up to the next set |
| **Mean of three, kept within one deviation of their median** | ±0.015, simulated | Below the stated bound of about 0.07 in 200 runs |

`tests/aggregation/test_comparison.py` runs 1,000 jobs for each of four populations. Every interval is within ±0.02, and between 93.5% and 98% cover the true clipped mean.
A bound from the sets' spread was valid but useless: it showed the forger's own 0.47.

## Fields that are zero at the largest norm

The first amplitudes were 8 for the difference and 4 for the count, the square and the sign. At delta 1e-7, the default for a million phones, they missed the goal.
A narrower clip would have passed the test, but only by measuring less. The count and the square are now sent as 1 - x. Both are then 0 where the difference is at its limit,
so their amplitudes (8 and 6) cost no privacy, and the sign gets 6. The noise is unchanged.

| Mean, deviation, share with held-out chats | Widest of 1,000 intervals, before | After | The improved share's interval, before | After |
|---|---|---|---|---|
| 0, 0.05, all | ±0.0125 | ±0.0119 | ±0.030 | ±0.026 |
| -0.1, 0.3, all | ±0.0179 | ±0.0169 | ±0.030 | ±0.025 |
| -0.4, 0.3, all | ±0.0213 | ±0.0163 | ±0.029 | ±0.020 |
| 0.05, 0.15, 70% | ±0.0207 | ±0.0189 | ±0.039 | ±0.032 |
| 0, 1, all | ±0.0233 | ±0.0224 | ±0.030 | ±0.026 |

The last row is mostly sampling: 2,000 differences at the clip give ±0.022 without any noise.

## Limits

A phone evaluates a quarter of a round's tokens, so that the time fits the usual schedule. The emulator's audit checks an evaluation's contributors, release and costs, but does not recompute its result.
