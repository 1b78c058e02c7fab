# A 3B client exceeded 2 GB

**Found by** `benchmarks/client_memory.py`: 2.13 GB and the tokenizer's process, against 1.82 GB in 0.3.0.

**Cause.** Freed memory was returned only in passes that exceeded the activation budget. The [fixed schedule](E1-template-timing.md) added short probes, and the guard added forward passes.
Neither reaches the budget, so each left up to 0.2 GB of free gaps resident, which the next pass added to. The benchmark's limit ignored the tokenizer's process.

**Fix.** A streamed model trims the heap in every pass. Under a guarantee the activation budget is 0.64 GB instead of 0.8. The benchmark's limit covers both processes.

| Peak of the main process in GB, one run each | bfloat16 | float32 |
|---|---|---|
| Before | 2.13 | 2.01 |
| Trimming, with one real step a round | 1.64 | 1.59 |
| That and the smaller budget, with two real steps | 1.58 | 1.50 |
| The last row plus the tokenizer's private 0.28 GB | 1.85 | 1.78 |

The evaluation of a committed version still copies a provisional block, 0.2 GB. It keeps no activations, so it stays at about a step's peak.

**Tests.** In `training/test_streaming.py`, `trim_the_heap` and `leaves_memory_for_the_tokenizer_process` fail on 5249fee. They check the mechanism; the peak needs the benchmark and 20 GB of disk.

**Cost.** More layers are recomputed under a guarantee. The longest step took 20 to 22 s in bfloat16 with either budget. The trimming was not timed. No format changes.
