# Release 0.3.0 beside 0.2.0 and Flower, on idle machines

**Problem.** The published figures of `wide`, `large_blocks` and the Flower comparison came from shared machines, at load averages
of up to 182, and from jobs without noise. Every run of the repetition is listed here.

## Flower

Commit 1c2d017 and Flower 1.42.0, by [benchmarks/peers](../benchmarks/peers/README.md). Two idle virtual machines with 8 AMD EPYC cores and
32 GB each: one ran `compare.py --only period` three times, and the other `--only cost`. Within each, the five systems alternate.
Every audit passed. A cell lists the runs in order.

### Period and bytes, 4 MB blocks

| System | Period / T | MB up per update | MB down |
|---|---|---|---|
| Flower | 3.054, 3.055, 3.054 | 4.27 | 4.28 |
| fedlap, plain, `upload_bits = 4` | 0.986, 0.995, 0.996 | 1.09 | 0.12 |
| fedlap, plain, default (on the second machine) | 1.001, 0.997, 0.996 | 1.09 | 0.12 |
| Flower, SecAgg+ over gRPC | 6.168, 6.162, 6.148 | 16.82 | 4.47 |
| Flower, SecAgg+ on the SuperLink | 13.13, 13.54, 13.61 | 16.98-16.99 | 10.74 |
| fedlap, masked, `upload_bits = 4` | 1.003, 0.999, 0.996 | 1.06 | 0.23 |
| fedlap, masked, default | 1.000, 0.998, 1.002 | 0.072 | 0.031 |

- The factors are 3.07-3.10 on the plain period (goal 2.9), 6.15-6.17 on the masked period (4), and 16.5 on masked bytes (10).
  [The earlier entry](flower-baseline.md) predicted about 6 for an idle machine; its 6.6-7.0 included Flower's waits for a core.
- The masked patch doubled, from 0.33-0.41 to 0.80 bits per parameter, so the factor on bytes fell from 18. The plain patch is still 0.35 bits.
- The default masked job sends 0.254 bits per parameter: 1/64 of the values in a 16-bit ring, the smallest share that the planner chooses.
  Its 206 times fewer bytes are not a compression factor. `round_period.toml` therefore now sets `upload_bits = 4`, which trains a quarter.
- `effective_ratio` of these 8-round jobs, with the last round's transfers, was 1.044-1.047 masked, 1.008-1.009 by default and 1.041-1.042 plain.

### Server CPU, 16 MB blocks, `upload_bits = 4`

| System | Cohorts | CPU s per round, small / large | CPU s per added update | Fixed CPU s per round | MB per added update |
|---|---|---|---|---|---|
| Flower | 4, 16 | 2.38 / 7.86, 1.08 / 5.79, 1.15 / 4.65 | 0.456, 0.393, 0.292 | 0.6, -0.5, 0.0 | 126, 124, 124 |
| fedlap, plain | 32, 256 | 5.89 / 14.56, 5.37 / 11.04, 5.36 / 10.87 | 0.039, 0.025, 0.025 | 4.7, 4.6, 4.6 | -0.3, -0.9, -0.5 |
| Flower, SecAgg+ over gRPC | 4, 16 | 4.31 / 16.25, 3.25 / 12.29, 3.54 / 11.92 | 0.995, 0.754, 0.698 | 0.3, 0.2, 0.8 | 224, 232, 224 |
| Flower, SecAgg+ on the SuperLink | 3, 6 | 11.86 / 20.85, 14.28 / 22.32, 13.96 / 22.25 | 3.00, 2.68, 2.77 | 2.9, 6.3, 5.7 | 249, 261, 300 |
| fedlap, masked | 32, 256 | 4.43 / 13.03, 4.58 / 13.94, 4.75 / 13.02 | 0.038, 0.042, 0.037 | 3.2, 3.2, 3.6 | 0.4, 0.4, 0.4 |
| fedlap, masked, at 638ef87 with the upload queue; run last, without Flower | 32, 256 | 4.55 / 13.89, 4.57 / 14.01, 4.70 / 13.82 | 0.042, 0.042, 0.041 | 3.2, 3.2, 3.4 | 0.3, 0.4, -0.9 |

- The masked factor is 25.9, 18.1 and 18.9 (goal 10). Flower's best run over fedlap's worst is 16.7.
- The plain factor is 11.8, 15.5 and 11.9 (goal 8), but Flower's best run over fedlap's worst is 7.5. The rise from 4.3-6.5 is not all
  fedlap's: the same Flower costs 0.29-0.46 s on this machine, and cost 0.21-0.25 s on the earlier one. Release 0.2.0 did not run here.
- The first repetition cost more for Flower over gRPC and for plain fedlap. I did not find out why.
- Flower uses less CPU in total below 3 to 4 clients with secure aggregation, and below 10 to 17 without.

## `wide` and `large_blocks`

Commits 364cd10 (0.2.0) and 4a367f8 alternated on an otherwise idle virtual machine with 32 AMD EPYC cores and 125 GB, with
`fedlap simulate` on the new scenario files. **Each commit ran under its own emulator, and 0.2.0 has no guarantee;** 4a367f8 has epsilon 8.
An hour holds three pairs. I preferred the full files to three repetitions of short ones, so each column is one run. All runs were masked and
shaped, and committed every round without a violation. "Host wait" is how long the machine's cores waited for their host.

| `wide` | Goal | 0.2.0, 30 rounds | 4a367f8, 30 rounds | 0.2.0, 16 rounds | 4a367f8, 16 rounds |
|---|---|---|---|---|---|
| `effective_ratio` | 1.04 | 1.005 | 0.988 | **1.332** | 1.016 |
| `discarded_work` | | 0.020 | 0.009 | 0.123 | 0.023 |
| Commit p50, p99, s | p99 1 | 0.51, **3.45** | 0.40, 0.57 | 2.30, **22.1** | 0.45, **2.80** |
| `counted_work` | 0.98 | 0.992 | 1.000 | **0.906** | 0.996 |
| `coverage` | 0.40 at 30 rounds | 0.471 | 0.440 | 0.384 | 0.342 |
| `mean_upload_bits` | 3.5 | 4.01 | 3.99 | 3.97 | 3.99 |
| `max_selection_factor` | 1.3 | 1.30 | 1.25 | 1.30 | 1.25 |
| Leader changes | | 0 | 0 | 2 | 0 |
| Server CPU s per update | | 0.021 | 0.021 | 0.028 | 0.022 |
| CPU s of aggregators, coordinators, key holders | | 1,051, 102, 216 | 985, 99, 216 | 730, 76, 136 | 586, 57, 120 |
| CPU s of the fleet | | 4,366 | 3,762 | 3,081 | 2,195 |
| Host wait, s | | 72 | 76 | 1,232 | 479 |

- The ratio is below 1 because rotation lets newcomers start early.
- The 16-round pair met a busy host, and 0.2.0 a busier one, so it does not compare the commits. It does show that the commit's goal
  depends on the machine: the grace for late uploads took up to 2.4 s, against 0.03 s in the full run.

| `large_blocks`, 6 rounds | Goal | 0.2.0 | 4a367f8 | f74d357, second machine |
|---|---|---|---|---|
| Server CPU s per update | 0.30 | **0.483** | **0.557** | **0.314** |
| Peak RSS of an aggregator, a coordinator, MiB | 768, 1,024 | 571, 594 | 563, 551 | 530, 532 |
| `counted_work` | 0.95 | 0.992 | 0.996 | 1.000 |
| `mean_upload_bits` | 3.5 | 3.75 | 3.98 | 3.98 |
| `effective_ratio` | | 1.079 | 1.436 | 1.070 |
| `discarded_work` | | 0.008 | 0.015 | 0.009 |
| Commit p50, max, s | | 3.4, 5.2 | 20.7, 118.6 | 1.9, 3.3 |
| CPU s of aggregators, coordinators, key holders | | 418, 96, 104 | 522, 100, 85 | 281, 66, 55 |
| CPU s of the fleet | | 2,734 | 1,046 | 730 |
| Host wait, s | | 207 | 146 | 1 |

| Step of a commit at 4a367f8, median / max, s | `wide`, 30 rounds | `wide`, 16 rounds | `large_blocks` | `large_blocks` at f74d357 |
|---|---|---|---|---|
| grace | 0.00 / 0.03 | 0.00 / 2.44 | 1.07 / 6.74 | 0.00 / 0.00 |
| freeze | 0.07 / 0.18 | 0.11 / 0.15 | 0.10 / 0.23 | 0.01 / 0.02 |
| select | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.01 | 0.01 / 0.02 |
| reduce | 0.03 / 0.08 | 0.03 / 0.34 | 0.82 / 1.39 | 0.45 / 0.74 |
| store_sums | 0.03 / 0.05 | 0.04 / 0.06 | 0.57 / 1.50 | 0.31 / 0.68 |
| release | 0.10 / 0.16 | 0.10 / 0.15 | 0.06 / 0.10 | 0.04 / 0.04 |
| unmask | 0.01 / 0.03 | 0.01 / 0.14 | 0.46 / 0.76 | 0.22 / 0.59 |
| build | 0.02 / 0.04 | 0.03 / 0.04 | 0.98 / 1.51 | 0.67 / 0.94 |
| store | 0.03 / 0.07 | 0.04 / 0.06 | 0.01 / 0.02 | 0.01 / 0.01 |
| replicate | 0.02 / 0.03 | 0.02 / 0.03 | 0.31 / 0.49 | 0.22 / 0.29 |
| announce | 0.05 / 0.06 | 0.05 / 0.07 | **9.81 / 108.9** | 0.01 / 0.02 |

**At 4a367f8 `large_blocks` was slower than 0.2.0, and I did not find the cause.** The leader's steps took about 3.3 s. The delay lay in
`announce`, between the durable version and the first client that accepts its manifest, so it may be the aggregators', the emulator's or the
machine's. I did not keep that run's logs.

I then ran f74d357, which adds [the upload queue](tenfold-real-scale.md), alone on a second machine of the same size, and sampled the system every 8 s.

- The delay did not recur. The commit and the host's load both changed, so the run does not show that the queue removed it.
- **The CPU goal is still missed, at 0.314 s:** 0.22 s in the aggregators, 0.05 s in the coordinators and 0.04 s in the key holders.
- Most of the fall from 0.557 s is probably the machine's: the coordinators, the key holders and the fleet also fell by 30 to 35%, and the
  aggregators by 46%. For the same reason, 0.314 s is not comparable with the 0.483 s of 0.2.0.
- The machine used at most 6 of its 32 cores during the rounds, and TCP at most 229 MB. The spools kept up to 11.8 GB of dirty pages, and
  the aggregators wrote 32 GB. Writeback on a slow disk is therefore my first guess for the delay, and it is untested.

`wide` did not run again after the upload queue.
