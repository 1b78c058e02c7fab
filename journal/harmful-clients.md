# Harmful clients at the target's size

**Problem.** The goal was that 1% of a cohort, sending the worst update that passes the range check, leaves 90% of the gain. In the first [rehearsal](rehearsal.md) 1% raised the loss from 2.85 to 5.67.
A zero-knowledge range proof was ruled out.

[A proof](norm-proof.md) has since replaced the range check, and meets the goal. The rest of this entry describes the range check.

**Result.** The goal is missed, and no check on blinded sums can meet it. One mechanism shipped: a tighter clamp on the sums, without which a single client undid the job.

## Two attacks

Both reverse the gradient of one client's chats, and all harmful clients send the same direction. An attacker that pools more chats has a better gradient, and was not tried.

| Attack | What passes the range check |
|---|---|
| Dense | The client omits its blinding, and spends the allowance on values: an RMS of 2.3 + 3 x `noise_multiplier` clipping levels, or 25 to 35 mean norms |
| Sparse | The check samples 21,845 words. A client that sets one word in 21,845 to any size passes once in e rounds, which is 52 words a round of a 100M-parameter block. It takes those with the largest gradient |

I had assumed that the clamp made the sparse attack harmless, as it does without noise. But the clamp had to admit the noise, and stood at seven deviations beyond the honest limit. That moved a weight by 1.4, where the weights' RMS is 0.19.

## Runs

SmolLM2 with the noise of 100M-parameter blocks, 6,500 of a million at epsilon 2, 60 rounds of 8 steps, two honest trained clients and one seed. The loss starts at 2.854.
Release 0.4.0 ran its own benchmark with the same attacks added. Cells are the final loss, and the share of the honest run's gain that stays.

| Harmful clients | Release 0.4.0 | Norms per update, a tenure of 14 | With the clamp | With the [shorter tenure](hours-to-quality.md) too |
|---|---|---|---|---|
| None | 2.357 | 2.364 | 2.364 | 2.364 |
| One, sparse | 2.696, 32% | 2.644, 43% | 2.362, 100% | 2.364, 100% |
| 0.1%, sparse | | | 2.636, 45% | 2.408, 91% |
| 1%, sparse | | | | 4.562, ruined |
| 0.1%, dense | | | 2.346, 104% | |
| 0.3%, dense | | | | 2.386, 95% |
| 1%, dense | 5.420, ruined | | 2.603, 51% | 2.541, 64% |
| 5%, dense | | | | 22.7, ruined |
| The dense limit, in mean norms | 39 | 35 | 35 | 29 |

Larger norms therefore did not make it worse than the release. Two trained clients overshoot, and a weak dense attack then acts as a lower rate, so the rows near 100% flatter the job.
The two runs with a sparse 0.1% differ by more than their clamps do, so a few unlucky weights probably decide it.
**The 300-round job is still ruined by a dense 1%,** only later: its loss was 2.64, 2.67 and 2.92 after 30, 60 and 90 rounds, where I stopped it. Without the clamp and the shorter tenure it was 2.68, 3.07 and 5.67.

In the regression of `benchmarks.privacy.harmful_updates` at epsilon 8, five sign-flipped clients of 99 now end at 0.058 against the honest 0.024. They ended at 0.16 against 0.032 before the norms and the clamp.

## The clamp

A value's sum is now clamped to the root of the summed squares of the honest limit and **three** deviations of the noise, which is 2.5 times lower in that job. Without noise it is unchanged.
The clamp removes 0.04% of a pass's noise variance, and no later pass cancels that. By calculation the last version's variance grows by 1.5% at ten passes and a correlation of 0.85, and by up to 30% in a job of hundreds of passes at 0.95.
The honest runs above show no cost. It is post-processing, so epsilon is the same.

| Not shipped | Why |
|---|---|
| 2.5 deviations | The uncancelled noise is six times as large, for a sixth less reach |
| Zero a sum beyond four deviations | An attacker stays at three, so it bounds the same, and loses more noise |
| Clamp a weight's total movement | It would stop an attacker who repeats the same words in every pass. But the honest limit also grows with the passes, and is then most of the bound |
| The key holders clamp before they add noise | The bound would be the honest limit, near one deviation. They would then receive the masked sum and see every exact sum, and a dishonest operator could shift it to where the ring wraps |
| Sum every word instead of a sample | [It shipped later](bugs/r6-D6-unsampled-values.md), and limits the sparse attack to a few values per client. The key holders then generate each mask twice. The sparse 0.1% above has the L2 norm of a dense 0.5%, so the tolerated share would rise only about fivefold |

## Why no blinded check meets the goal

The harm of a dense attack follows its share times the limit: 0.09 mean norms leave 95%, and 0.29 leave 64%. So 1% needs a limit of about 10, and less for a longer job, whose honest updates agree less.
The key holders' information about an honest update is `32 / f^2` a round for a blinding of `f`, and the limit is `f + 2.3` clipping levels.

| Blinding | Limit, in mean norms | The key holders' information, over today's |
|---|---|---|
| **3 x `noise_multiplier`**, 19 in that job | 29 | 1 |
| The [best possible check](bugs/E3-harmful-clients.md) with that information | At least 18 | 1 |
| That of the same job at epsilon 8 | 10 | 12 |
| 1.5, as without noise | 5 | 115 |

The third row would about meet the goal against the dense attack in a short job. I did not take it: a job at epsilon 2 would then show the key holders as much as one at epsilon 8, a total limit would no longer bound what they see,
and a sparse 1% would still ruin the job.

| Also rejected | Why |
|---|---|
| A limit that follows the stated norm | The blinding must stay as it is for the same information, and a harmful client states the cap |
| Check the sums of groups of 100, without blinding | The other 99 are then the blinding. For the information of the last row above, the limit is 4.7 clipping levels against 3.8 |
| A median over groups' sums | At 1%, two thirds of the groups of 100 have a harmful member, and each group needs its own noise |
| A limit on the norm of the released sum | The noise's norm is about ten times the attack's |
| A tight check of a secret 1% of the updates | It would detect an attack within rounds, at today's mean information. A credential has only 10 to 15 rounds, so it would remove few attackers, and could only pause the job |
| Other clients deal the correlated randomness for a two-party comparison | The operator can run a client, and as the dealer it would read the sums |

A range proof over all words removes both attacks, since it needs neither blinding nor sampling. Until then, attestation limits who takes part, and `job watch --data` finds the last good version.
The self-pause does not help, because two harmful clients in different evaluation sets can forge it.
