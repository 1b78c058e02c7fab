# The native training engine

**Problem.** The phone's step is a job's main cost, and PyTorch cannot ship in an app. [The manual](../docs/engine.md) has the results.
Unless it says otherwise, a figure is one run on a machine that other work kept busy.

## Design

| Decision | Reason, or the alternative that reasoning rejected |
|---|---|
| A strip of 128 rows is read, verified and converted to int8 in every pass | Eleven stored types, trained values and both directions then share one product. A resident int8 copy takes 3 GB |
| Files are read with `pread`. The interface also takes mapped memory | A truncated mapping ends the process. The copy is 1.2% of a step at 512 tokens and 4.5% at 128. Checksums are 0.5% and 1.6%, and the conversion 3.2% and 11.5% |
| Outputs, not tokens, lie in the vector lanes | A pass is padded to 4 tokens instead of 16 or 64 |
| Chats are sorted and packed, and a common prefix has one row per token | Attention runs per chat, because a masked square would double its cost on a small model |
| SwiGLU's two derivatives are kept as int8 | They are most of a layer's memory, and add 1 to the errors below |
| Each layer's input is rounded to bfloat16 | A recomputed layer gives the same bits. The error is 146 with it and 142 without |
| Tasks follow from shapes, and no two write one value | The thread count changes no bit |

The schedule of [fixed work](fixed-work.md) lies above the back end, so it hides the engine's time too. In a private job on SmolLM2, a client with one chat and one with many
both ended round 2 between 1.1 and 1.2 s after round 1, and uploaded 0.9 to 1.0 s after each.

## The gradient's error

Errors are 10,000 times (1 - cosine) against float32, on SmolLM2 as Q4_0, over seven blocks and batches of three chats. A simulation in PyTorch, on four batches, found the sources:

| Rounded | Mean error |
|---|---|
| Everything to bfloat16, for comparison | 17 |
| Weights to int8; with the first token exact | 46; 40 |
| Forward inputs, except the first token; with 16 outlier features in a group of their own | 98; 30 |
| Backward inputs, mostly the output layer's | 20 |

| The engine, on eight batches | Mean | Largest |
|---|---|---|
| One scale per 64 inputs | 164 | 475 |
| With a second row for the first token's rounding errors | 146 | 1,089 |
| And the output layer's gradient normalised by the rounded probabilities | 133 | 930 |
| And 32 outlier features in their own group | 93 | 256 |
| With 16 in place of 32 | 81 | 306 |
| And a weight scale per 256 inputs in the forward pass, with the 16 outliers in a float product (chosen) | 69 | 240 |

**A wrong guess.** On one batch, an exact first token seemed to remove nine tenths of block 0's error. Eight batches showed a tenth of the mean, which is within the noise.

The simulation showed that weights matter in the forward pass (43) far more than in the backward pass (8), whose single scale per row folds into the gradient. So only forward scales became finer:

| Forward weight scales | Per row | Per row times a factor per 64 columns | Per 256 | Per 64 |
|---|---|---|---|---|
| Mean error from weights alone | 43 | 29 | 27 | 18 |

A scale per 256 inputs is one per panel, which the product already applied. One per 64 adds a multiplication to every 17 instructions. The random 3B model rose from 0.977, 0.981 and 0.984 to 0.981, 0.985 and 0.987.
On the chats of `training_step.py compare`, SmolLM2 has 0.995, 0.997 and 0.999.

**The goal of 0.98 on every block is still missed** in two of SmolLM2's eight batches. On block 0, one trained run of the input norm holds 43 to 79% of the gradient's squared norm, and most of its error.

## Speed

At 512 tokens, before the changes above, the int8 product took 72% of a step and ran at about 740 GOP/s, of a limit of 868. Float products, mostly attention's, took 7%, and clearing new pages 6%.
Release 0.4.0 took 36.8, 25.3 and 15.0 core-seconds on the three blocks, and 37.3, 26.6 and 17.8 on 504 tokens of chats. The engine is 2.5 and 3.1 times as fast.
**The goal of 3 times at 512 tokens is missed.** It needs 70% of the limit over the whole step, and the engine has 57%.

Separate runs of one kernel vary from 470 to 770 GOP/s on this machine, so variants were loaded into one process and called in turn. Medians for 512 tokens by 3,072 inputs:

| Variant | GOP/s | Its control |
|---|---|---|
| No scales at all, as a ceiling | 747 | 725 |
| Panels of 256 inputs, with the inner loop unrolled. GCC then spills the sums | 515 | 686 |
| The same with a rolled loop, and prefetching | 695 | 686 |
| Sums that start as the bits of a float, so that no conversion is needed | 775 | 755 |
| Two panels side by side, on top of the rolled loop | 692 | 695 |
| All that was kept | 740 | 679 |

**A wrong guess.** The first version without conversions lost a quarter, and I blamed its correction term. The cause was the spills.

The whole step gained less than the noise: the finer scales cost about what the product gained. Two alternating runs gave 2.35 and 2.61 times release 0.4.0 at 512 tokens.
On chats they gave 2.9 times, and 3.7 times with [packed steps](packed-steps.md). The product is 74% of a step and packing its panels 2%. Float products are 6%, the conversion with its reads and checksums 6%,
and new pages 0.2 to 4%, depending on the virtual machine's host. Three times would need half of all that is not the product. Attention in bfloat16 could save at most 3%, and is untried.

On an idle Zen 3, which has only AVX2, the last block took 32.8 to 33.9 s, and the middle one 45.8 to 46.4 s, in three runs. Four threads took 8.6 and 8.8 s, and 12.1, 12.3 and 14.2 s.
That is 115 GOP/s, which explains the timeouts of an earlier attempt. PyTorch did not finish the last block there within 52 s, loading included.
On the busy Zen 5, four threads were 3.1 to 3.3 times as fast as one, and the AVX2 product ran at 150 GOP/s.
