# Paired evaluation replaces the detectors

**Problem.** A round's loss was the mean over whoever reported. The leader compared rounds, so it had to guess whether the model or the reporters had changed.
Eight detectors did that, thirty bugs came from them, and seven stayed open. At 2,000 clients a rise from 0.3 to 0.9 was missed. Three clients whose loss went from
0.9 to 3,900 in round 2 had not paused their job at round 23.

**Decision.** Each client measures `loss(candidate) - loss(reference)` on the same chats, so every value has its own baseline. One rule remains: pause if the
clipped mean exceeds a margin by 4.5 standard errors. The same three clients now pause their job in round 3, on real processes.

## One forger, at 100 clients a round

The range check lets one client's words outweigh a cohort, so the verdict must be a median of three sums that no client shares. With a minimum sum size of 100,
a cohort of 100 is one sum. [`experiments/evaluation_sets.py`](experiments/evaluation_sets.py) gives the first two rows, for a mean tenure of 30 rounds and 200 seeds. The next two are calculated.

| Option | Rounds until a verdict; fleets of 300, 1,000 and 20,000 | Cost |
|---|---|---|
| Wait for three cohorts that happen to be disjoint | Never in 200, 200 and 160 jobs | None, but a forger that stays prevents it |
| Key holders gather a public set over rounds, until it has 100 clients | Never in 166 jobs; 85; 75 | Masked sums across rounds at both parties; no gain for the last versions |
| The scheduler replaces the whole cohort at each evaluation | 30 | At least 10 patches of catch-up per 5 rounds, so three times the downloads. A fleet of 300 must be all online |
| Weigh the statistics more in the range check | 1 | The blinding hides `3 x noise_multiplier` clients, so a forger still weighs about 25 of 100 |
| **Secret sets inside the one sum** | 1 | Each set has the whole noise on a third of the clients: 1.7 times the third option's error |

The chosen option adds no state, message or release. An update has words for three sets, and is zero in two of them. Zero is the one value that the key holders can verify exactly,
by comparing a digest of the masked words with one of the mask.

My first version of it broke P5, in three ways that I found by reading it before it was built:

- With one digest per set in the query, an aggregator falsifies one, and the verdict tells it the client's set. Now the envelope carries the own set's digest, and the query one digest of all.
- The own set's digest lets the key holders try all values, so it needs a salt. The salts' sum would show an empty set, so it is never unmasked.
- Without noise, the counts of two rounds reveal the set of a client that joined, and the operator can then seat it alone. So without noise the key holders withhold
  a set below the minimum sum size. With noise, the set is part of what epsilon protects.

A client must not choose its set anew in each round. The noise on a set is about 19 clients of 33, so a forger would spoil all three pooled sums without standing out in any round.
The set is a keyed hash of the subject, which a renewal keeps. A credential from before 0.5.0 lacks the key and uses its random id, so its renewal can change the set once.

## What each change gained

Jobs that paused after a rise of 0.2 nats at 2,000 of 20,000 clients, without and with a forger. Each row adds to the previous one.

| Change | At once | Over one pass |
|---|---|---|
| Clip 0.5, margin 0.049 | 13, 9 of 30 | 0, 0 |
| Clip 0.25 for the recent reference | 24, 20 of 30 | 2, 0 |
| A correction of the benchmark: its model kept learning during the rise, which left about 0.16 | 29, 26 of 30 | 11, 3 |
| **Margin 0.03** | 60, 60 of 60 | 60, 58 |
| Margin 0.02, not taken: real losses wander on a plateau | 60, 60 of 60 | 60, 60 |

- **Wrong guess:** I gave the test for losses that are not finite the error of a median of three, 0.67 of a set's. A forger turns the median into the maximum of two, and paused 6 of 60 healthy jobs.
  A gain's interval still uses 0.67, so it holds less often with a forger.
- Every round pays for statistics, and only every fifth evaluates. Under a guarantee a client repeats its difference until the next one, which divides the noise by 2.2 with the same accounting.
  Without noise it must not: two sums of the same values reveal a client that is in only one.
- One clip cannot serve both references. A gain of 0.7 nats needs about 2, and the noise grows with it. So the planner sets that of version 0 from the expected gain.
- A loss that is not finite has its own field. As the upper clip value, a tenth of the clients would add 0.2 nats and pause the job. It costs no budget, because such a client sends no difference.
- Without noise a field is a fixed-point number over several words. One word has 17 values in the smallest ring, which is no loss to display.

[quality.md](../docs/quality.md#the-self-pause) has the final rates. An earlier run of the same rule, with another draw of the sets, was worse at 100 of 300 with a forger:
one healthy job of 200 paused where 15% evaluate, and 95% needed a rise of 1.0. At 100 of 1,000 it needed 0.8. The gradual rise at 2,000 paused 194 jobs instead of 188, so that case is on the edge of 95%.

## On real processes

Five shipped clients trained SmolLM2 for 30 rounds of 8 steps, masked and without noise, on Schema-Guided Dialogue chats. The job reported a gain of 0.825 ±0.524 for version 28, and
`fedlap eval --held-out` measured 0.865. The interval is wide because it is for the population that five unequal clients come from. Their spread was 0.42 nats, above the 0.3 that a noisy job assumes.
