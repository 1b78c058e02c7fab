# The native training engine

**Problem.** The phone's step is a job's main cost, and PyTorch cannot ship in an app. [The manual](../docs/engine.md) has the results.
Every figure here is one run on a machine that other work kept busy.

## Design

| Decision | Reason, or the alternative that reasoning rejected |
|---|---|
| A strip of 128 rows is read, verified and converted to int8 with one scale per row, in every pass | Eleven stored types, trained values and both directions then share one product. A resident int8 copy takes 3 GB |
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
| With 16 in place of 32 (chosen) | 81 | 306 |

**A wrong guess.** On one batch, an exact first token seemed to remove nine tenths of block 0's error. Eight batches showed a tenth of the mean, which is within the noise.

Weights are now the largest source. **The goal of 0.98 on every block is missed** in one of those eight batches, and on the first block of the random 3B model, whose sources were not analysed.

## Speed

At 512 tokens, before the changes above, the int8 product took 72% of a step and ran at about 740 GOP/s, of a limit of 868. Float products, mostly attention's, took 7%, and clearing new pages 6%.
Release 0.4.0 took 36.8, 25.3 and 15.0 core-seconds on the three blocks, and 37.3, 26.6 and 17.8 on 504 tokens of chats. The engine is 2.5 and 3.1 times as fast.
**The goal of 3 times at 512 tokens is missed.** It needs 70% of the limit over the whole step, and the engine has 57%.

Prefetching the next tokens' codes gained nothing, and neither did panels of 16 or 32 groups in place of 8: 7.9 s each against 7.7. Attention in bfloat16, and memory that is kept between passes, are untried.

Four threads were 1.4, 2.2 and 3.2 times as fast as one on the three blocks, while other processes used the same cores. They took 12% more processor time. No idle machine has been measured:
on another EPYC, six runs that should take about 20 s each exceeded a timeout of 60 s without output. Its kernels were not recorded, and the AVX2 kernels have not been timed.
