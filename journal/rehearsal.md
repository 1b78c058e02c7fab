# Rehearsing a job

**Problem.** The quality benchmark assumed 1.15 full updates per planned client, read one data format, and was not installed. Users could learn what a job gains only by spending a fleet's budget.

## Design

| Decision | Rejected |
|---|---|
| The fleet model runs first, with at most 200 clients a round and the real job's budgets. It gives each counted update's steps, norm and stripes, in under a minute | Running it beside the training. Only the step budget and the self-pause depend on training, and both are omitted |
| A new sample of each round's updates trains | Fixed clients, which [memorised their chats](noisy-quality.md) |
| Sampled updates are encoded at the round's mean norm with all stripes. Each stripe's sum is then scaled to the norms of its real senders | Each at its own norm and width, which adds sampling noise that a real cohort does not have |
| A second PyTorch model in each worker evaluates | The trainer's back end: drift needs logits, and two back ends must be judged alike |

The fleet model's check-in times came from the global random generator, so two runs of one seed differed by up to 0.02 nats with two trained clients. The rehearsal now seeds it. The runs below were before that.

## Runs

SmolLM2, 300 rounds, the noise of 100M-parameter blocks, delta 1e-6, seed 1 unless stated. Gain is relative to the [earlier reference](cohort-quality.md), which fell from 2.854 to 1.760.
"Before" is the benchmark of commit 3d5b1d17. It ran 8 steps that could each exceed 128 tokens, and gave every client all steps. A rehearsal stops at the round's token budget, so the comparison understates the change.

| Job | Trained clients | Final loss | Gain | Drift |
|---|---|---|---|---|
| 2,000 of 20,000, epsilon 8: before | 2 | 2.182 | 61.4% | 0.43 |
| Now | 2 | 2.164 | 63.1% | 0.46 |
| That, at 0.8 and 1.25 times the rate | 2 | 2.183, 2.193 | 61.4%, 60.4% | 0.41, 0.50 |
| That, with a correlation of 0.775 for 0.85 | 2 | 2.171 | 62.5% | 0.49 |
| **Now**, three seeds | 8 | 2.131, 2.123, 2.121 | 66.1%, 66.8%, 67.0% | 0.42, 0.41, 0.42 |
| **Three times the tokens**, with the engine | 6 | 2.030 | 75.3% | 0.45 |
| Phones keep a median of 13 chats, with an early engine | 2 | 2.181 | 61.5% | 0.45 |
| That, with a budget of three times the tokens | 2 | 2.072 | 71.5% | 0.50 |
| Their control, with 60 chats each | 2 | 2.180 | 61.7% | 0.46 |
| 6,500 of 1,000,000, epsilon 2: before | 2 | 2.095 | 69.4% | 0.58 |
| Now | 2 | 2.133 | 66.0% | 0.77 |
| **Now**, three seeds | 8 | 1.963, 1.965, 1.978 | 81.4%, 81.2%, 80.1% | 0.54, 0.51, 0.54 |

The goals of the bold rows were 70%, 78% and 85%, over three seeds. All are missed, and the second has only one seed.

Two of them ran again with seed 1 on 37e77ff6, after the [clamp](harmful-clients.md), the [shorter tenure](hours-to-quality.md) and [packed steps](packed-steps.md). The row with three times the tokens and the reference did not.

| Job | Final loss | Gain | Drift | Predicted by `job validate` |
|---|---|---|---|---|
| 2,000 of 20,000, epsilon 8 | 2.131 | 66.1% | 0.42 | 67% |
| 6,500 of 1,000,000, epsilon 2, now at delta 1e-7 | 1.965 | 81.3% | 0.56 | 83% |

So the clamp and the packing cost nothing measurable, and the shorter tenure pays for the smaller delta.

**The sample's size matters more than I assumed.** Two clients had been within a point of 16 at epsilon 8. At a server rate of 14 their sampling noise costs 15 points against eight, and makes the new plan look worse than the old one.
If that loss is proportional to 1 / clients, the whole cohort would reach 67% in the first job and 87% in the last. That is an extrapolation from two points. A small sample also biases a sweep towards low rates.

After [the fix of F7](bugs/r6-F7-rehearsal.md), with seed 1, `evaluation_count=1` and smaller samples:

| Job | Trained clients | Final loss | Gain | Drift |
|---|---|---|---|---|
| 6,500 of 1,000,000 phones, epsilon 2, delta 1e-7 | 4 | 2.040 | 74.5% | 0.67 |
| 2,000 of 20,000 phones, epsilon 8, delta 1e-6 | 2 | 2.182 | 61.4% | 0.44 |

### Other models and the engine

| Run | Trained clients | Loss | Gain |
|---|---|---|---|
| The engine and PyTorch, on one commit | 2 | 2.180, 2.174 | 61.6%, 62.2% |
| SmolLM2 as Q4_0, with an early engine | 2 | 3.040 to 2.282 | 0.758 nats, against 0.675 in 16 bits. It has no reference of its own |
| distilgpt2, 60 rounds: the reference | 8 | 4.152 to 2.455 | 100% |
| Before, at a rate of 10.3 | 4, 12 | 2.726, 2.657 | 84.1%, 88.1% |
| Now, at a rate of 14 | 4, 12 | 2.780, 2.700 | 80.9%, 85.6% |
| Now, at 0.7 times that rate | 12 | 2.689 | 86.2% |

**distilgpt2 does not confirm the rules:** it is 2.5 points behind the earlier benchmark. Overshoot limits it, not noise, and the lower rate recovers only 0.6 points.
The rest may come from the larger first pass or from the rehearsal's fewer tokens. No run separates the two.

## The default tokens, and the activation cache

The default stays at 20 steps, or 2,560 tokens. That is already near the 3,072 of the rows above, and more than a phone with 13 chats has, so the leader [lowers it](fixed-work.md) for such a fleet.
A larger default would leave a small cohort idle, because its noisy token count cannot justify a lower budget. A fleet with more chats should raise `batch_size`.

[Hours to quality](hours-to-quality.md) has the later runs, and the estimate for the activation cache.

## Harmful clients

A harmful client omits the range check's blinding, and sends the reversed gradient of its own chats at the RMS that passes half of the time, or nearly always after a [search for a commitment](bugs/E3-harmful-clients.md).
The job is 6,500 of 1,000,000 at epsilon 2, with two honest trained clients. The loss starts at 2.854.

| Harmful share | Limit, in mean norms | Round 30 | 60 | 90 |
|---|---|---|---|---|
| Before: none | | 2.525 | | |
| Before: 1%, with the gradient's root | 39 | 2.648 | | |
| Before: 1% | 39 | 2.936 | | |
| Now: none | | 2.492 | 2.415 | 2.351 |
| Now: 1% | About 26 | 2.678 | 3.074 | 5.672 |
| Now: about 5% | | 15.8 | 54.5 | |

**1% ruins the job, and the goal of keeping 90% of the gain is missed.** After one pass the damage is less than before. The 5% row comes from a mistake: that run gave 1% a limit about five times too large, which has the same effect on the sum.
The cause is the blinding, three times the noise multiplier: 1% of the clients weigh a quarter of the honest ones, who mostly disagree with each other. [No limit on blinded sums](bugs/E3-harmful-clients.md) is much tighter, so the fix is a range proof.
These runs did not clamp the harmful sums. [Later ones](harmful-clients.md) do, and add a stronger attack.
