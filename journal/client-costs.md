# The client library's own time

The library's own time per round, from `python benchmarks/client_costs.py BLOCK_PARAMETERS 30`. These are
medians on one core of a busy, shared AMD EPYC server, not of a phone.

| Step | Path | 3.5M parameters per block | 100M | Extra memory at 100M |
|---|---|---|---|---|
| Check the trained block, write the provisional block | compute | 8 ms | 171 ms | 200 MB |
| Correct a block and verify its SHA-256 | compute | 11 ms | 198 ms | 0 |
| Check the other 29 blocks | beside training | 26 ms | 378 ms | 0 |
| Clip, mask, hash and store an update of 8 stripes | beside training | 7 ms | 48 ms | 22 MB |
| Store, apply, verify and sync their patch | beside training | 35 ms | 362 ms | 1.3 MB |

Only the first two rows delay training: 0.2% of a 160 s round at 100M parameters. The memory column counts
allocations. Revisions are also mapped from their files, which the kernel can evict.

## Lossy links

In a transfer of more than 4 MiB and 4 s, the client tries 8 connections. It keeps them until its
invitation ends if they are 1.3 times as fast as one. On a 10 Mbps link with a round trip of 80 ms and 1% loss, a
12.5 MB upload takes 11 s, or 13 to 19 s with the probe, instead of 56 to 65 s (`journal/experiments/parallel_ranges.sh`).
