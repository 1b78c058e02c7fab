# A diverged round made its chats look memorised

**Found by** a model tester of the clients, as the rest of a [regression of the guard](new-continuation-resets-guard.md). Chats that were first trained in a round that diverged got steps near zero for good.

**Cause.** The guard divided a chat's first loss, measured on the working copy, by a held-out loss from other weights, up to five rounds old. Whatever raised the loss in between stayed in the ratio:
the round's own steps, a provisional block, or a diverged version.

**Fix.** A round with new examples hands their losses to the guard at its end, after two checks of one forward pass each (`training/first_losses.py`).

| Check | If it fails |
|---|---|
| The held-out loss of the stored weights is at most the last evaluated one | It becomes the divisor. Above `divergence_factor` times the lowest one plus 2 nats, nothing is recorded, and the examples stay new |
| The highest loss of the round is within 10% of that example's loss on the stored weights | All new examples are measured on the stored weights. Under a guarantee only that one is recorded |

No inflated loss is stored, so a client that never loaded a continuation's origin keeps only valid ones. Another model tester had shown that case with `--from` a good job, after a diverged one
that the client could not relate to it: the loss fell by 0.3 to 0.6. Its script now gives 1.28, and 1.27 with clients that missed the good job, in one run each.
Under a guarantee the passes run in the second step and at the round's end, each within the reserve of the schedule. A round of one step records nothing there; its update is normalised, so the guard has no effect on it.

**Rejected.** Measuring every new example on the stored weights adds a third to each step of a first pass. Treating a sudden fall as a recovery also exempts fast memorisation.
Discarding the whole round never starts the guard at a rate whose steps always raise some loss.

**Later fixes,** from a model reviewer's leads. Their tests fail on 5249fee.

| Bug | Fix | Test |
|---|---|---|
| A client without a held-out chat recorded a diverged version's losses | It records nothing in a round in which a known example exceeds the same limit, relative to its first loss | `without_a_held_out_chat` |
| A client that had never seen healthy weights recorded any loss | A round records nothing if the median loss of its new examples exceeds `ln(vocabulary size)` by 2 nats. An untrained model has `ln(vocabulary size)` | The cases `0-12.0` of `without_a_held_out_chat`, and `gave_the_first_held_out_loss`; these fail on 90f134a |
| In a private round of two real steps both passes followed the last step's start. The reserve is 1.5 steps, and on the 3B layout they take 1.6 | The round omits the second pass, and records only its first step, which ran on the stored weights | `share_one_forward_pass` |

**Limits.** Below that absolute limit, a client that has never seen healthy weights cannot tell a diverged version from hard chats (an `xfail` test). Neither can one without a held-out chat whose round has only new examples.
For SmolLM2-135M the limit is 12.8, and the highest of 20 healthy losses was 4.2. With 12 steps on each of three blocks, the median of the last six was 12.8 to 23 at `learning_rate` 0.1, but 4.2 to 15.6 at 0.03.
A lower limit would turn the guard off for an untrained model. A fixed public text in place of the held-out chat could show a recovery, and was not built. A rollback still discards what the client recorded.

**Tests.** In `training/test_history.py`, the former expected failure and 10 of the 12 cases of the three tests after it fail on fae4206.
SmolLM2-135M trained 20 chats for two rounds. These are the mean step factors afterwards, on the unchanged model, in one run each:

| `learning_rate` | 0.001 | 0.01 | 0.03 | 0.1 |
|---|---|---|---|---|
| fae4206 | 1 | 0.65 | 0.06 | 0.05 |
| Now | 1 | 1 | 1 | 1 |

**Cost.** Two forward passes per round that has new examples: 1 to 10% of the processor time of 20 steps, on a busy machine. A plain round whose steps inflated its losses took 55% longer.
A private round that ends without a result records no first losses. No format changes.
