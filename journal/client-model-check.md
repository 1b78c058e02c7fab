# Checking the trainer's tensors every round

## Problem

A block that changes in the trainer's memory must be noticed before the next update counts. The checksum at
each correction covers one block per round, so with 30 blocks a flipped bit would pollute up to 30 updates.
Checking all blocks must not take more than 1% of the compute path.

All figures are from a shared 32-core AMD EPYC machine with a load average between 24 and 60.

## Options

`journal/experiments/model_check.py`, one core, three runs each:

| Check | Rate | 30 blocks of 3.5M | 30 blocks of 100M |
|---|---|---|---|
| SHA-256 | 1.3 GB/s | 163 ms | 4.6 s |
| CRC-32 | 3.2 GB/s | 66 ms | 1.9 s |
| Sums of 509 columns of 64-bit words, then SHA-256 of the sums | 13.0 to 14.1 GB/s | 16 ms | 0.45 s |

The last two columns are computed from the rate. SHA-256 on the compute path would cost 2.9% of a 160 s round.
A plain sum would miss exchanged pages; a prime number of columns does not. The sums detect faults, not
forgery, which is enough inside the client's own memory.

When to check matters as much:

- During the round whose update it protects: free, but misses a change after the block's turn. Rejected.
- After the round, on the compute path: complete, but costs the times above. Rejected.
- After the round, on a second thread, with the upload waiting for it: complete, but the next round changes
  three blocks meanwhile (the provisional one, the corrected one, the next trained one). So the trainer's
  thread checks each of these itself before it touches it. Chosen.

The price is one more rule for a `Trainer`: `read_block` is called from a second thread.

## The gap between two rounds

`benchmarks/client_costs.py`, medians of five rounds:

| Compute-path step | 3.5M | 100M |
|---|---|---|
| Provisional block in chunked NumPy | 10.6 ms | 710 ms |
| Provisional block in one fused kernel | 8.0, 9.6 and 11.8 ms | 169 ms |
| Correction with SHA-256 | 6.9 to 9.0 ms | 171 to 188 ms |

The guess that the kernel would save most of the 10 ms at 3.5M was wrong: the difference is within this
machine's noise. At 100M each variant ran once, and the kernel's slowest round took 619 ms.

In a real job with two clients and T = 2 s, from the end of the last step until the next `start_round`, the
median of 18 gaps was 9.7 ms (0.5%, worst 21 ms) for blocks of 500,000 parameters, and 25 ms (1.25%, worst 54 ms)
for blocks of 3.5M. The second misses 1%. About 5 ms of it is the SHA-256 of the corrected tensors. It stays on
the compute path, so that no step ever runs on an unverified correction.

Revisions on disk are not hashed every round: that would read 6 GB per round from a phone's flash, and a damaged
revision cannot reach the trainer unverified.
