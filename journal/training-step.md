# Cost of a training step

**Problem.** Training time is the floor of a job. A step of SmolLM2-135M on its middle block, with 128 tokens
of which about 33 are targets, is about 45 GFLOP.

**Method.** `experiments/training/step_time.py` removes one optimisation at a time. CPU milliseconds per step
on one core of an AMD EPYC (Zen 5) at a load average of about 45 on 32 cores; two runs of three alternations.

| Variant | Median | Range |
|---|---|---|
| Shipped | 397 | 332 to 432 |
| float32 instead of native bfloat16 | 996 | 894 to 1025 |
| Backward pass down to the input | 515 | 478 to 595 |
| Fused instead of plain attention | 456 | 368 to 537 |
| Logits at all positions | 427 | 371 to 477 |
| One held-out evaluation, for comparison | 233 | 205 to 273 |

The last two optimisations are within the noise of a busy machine. The profiler is clearer on attention: the
fused bfloat16 kernel and its backward pass took 25% of a step, and the matrix products and softmax that
replace it about 9%. Plain attention needs memory quadratic in the length, so it is used up to 256 tokens.

**What remains.** Linear layers take 57% of a step, at about 220 GFLOP/s. Prepacked weights would be a second
copy of the model, which the checksum would not cover, so I did not try them.

**Trap.** `from_pretrained` is not thread-safe: two trainers that loaded at once in one process lost the tied
`lm_head`. The check for missing tensors caught it, and loading now takes a lock.
