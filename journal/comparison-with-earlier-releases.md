# Release 0.5.0 beside 0.4.0, the baseline and Flower

**Problem.** The main job had never run alternately against an earlier release, and the figures of Flower, `wide` and `large_blocks` predated the current servers.

Each comparison had its own idle virtual machine with 32 AMD EPYC vCPUs and 128 GB, on which the two sides alternated three times. Trainers are emulated, except in the last section.
Every finished run had shaped links and an audit without a violation. A cell lists the runs in order, and bold marks a missed goal.

**Each commit ran under its own emulator.** The emulator of 56a97a04 starts a client from its stored state for each task, and needs about a quarter less CPU than that of 41b05ef.
It no longer polls for leaders, which lowers the servers' CPU by about 0.04 cores. The older commits replicate through etcd.

## The main job against 41b05ef

This is `main_job.toml` with its whole fleet, `rounds = 30`, seeds 101 to 103, and its three faults moved to rounds 8, 16 and 24. Faults and the first rounds therefore weigh ten times as much as in the full job.

| | Goal | 41b05ef | 56a97a04 |
|---|---|---|---|
| `effective_ratio` | 1.05 | **1.537, 1.272, 1.314** | **1.114, 1.153, 1.149** |
| `time_ratio` | | 1.323, 1.118, 1.123 | 1.014, 1.032, 1.044 |
| `counted_work` | 0.95 | **0.861, 0.880, 0.855** | **0.911, 0.895, 0.908** |
| `discarded_work` | | 0.146, 0.134, 0.143 | 0.084, 0.105, 0.088 |
| Longest round, s | 18 | **24.3, 18.04, 20.2** | 15.5, 17.6, 17.3 |
| Median commit, s | | 2.56, 1.14, 1.19 | 0.92, 1.04, 1.15 |
| Largest delay by a fault, periods | | 0.53, 0.55, 0.74 | 0.37, 0.52, 0.49 |
| Upload per update, kB | 560 | **637, 584, 595** | 449, 458, 447 |
| Download per update, kB | 250 | 166, 154, 166 | 144, 148, 145 |
| `mean_upload_bits` | 3.0 | **2.99**, 3.23, 3.21 | 3.07, 3.03, **2.99** |
| `slow_link_share` | 0.22 | 0.221, **0.215, 0.217** | 0.242, 0.249, 0.243 |
| `slow_compute_share` | 0.15 | **0.125, 0.114, 0.111** | 0.163, 0.168, 0.175 |
| `aggregation_error` | 0.06 | 0.056, 0.047, 0.048 | 0.043, 0.045, 0.046 |
| `coverage` | For 300 rounds only | 0.29, 0.27, 0.29 | 0.35, 0.34, 0.33 |
| Duplicate uploads | | 18,453, 10,234, 12,070 | 298, 312, 309 |
| Server CPU per update, ms | | 36.5, 31.5, 32.5 | 27.8, 29.1, 30.7 |
| Mean cores of the servers | | 4.8, 4.9, 5.0 | 5.0, 5.0, 5.3 |
| Mean cores of the fleet | | 15.9, 16.2, 16.9 | 13.7, 13.9, 14.8 |
| An aggregator's peak RSS, MiB | | 505, 484, 492 | 646, 671, 655 |
| The vCPUs' wait for their host, s | | 1,294, 14, 23 | 7, 23, 22 |

Every run had the two planned leader changes, and a cohort at its limit of 1.3.

- **The gain is an upper bound.** The first old run met a busy host. The other two used 21 to 22 cores on average, so their upload bursts probably saturated the machine, as their duplicate uploads suggest.
  On separate machines, 0.3.0 measured [1.074 over 300 rounds](release-runs.md). The same limit may cost the new commit some work.
- **The miss is in work, not in time.** About 2,200 of 2,600 assignments count, but the largest 2,000 updates hold only about 0.91 of the steps. The median round is shorter than T, at 11.4 to 11.9 s.
  Rounds 1 and 2 count only 1,860 to 1,990 updates. I did not separate the slow processors' share of the missing steps from the late starts'.
- With seed 102, the successor of the paused leader sealed round 24 with 1,012 updates. [The cause](scenario-goals.md) was reproduced in the deterministic simulation and fixed in 5bdb1cf2. This comparison was not repeated with the fix.

## A tenth of the main job against the baseline 453799e

This is the same file with 2,000 phones, 200 a round, T = 6 s, faults of 15 s and seeds 201 to 203, on 8 vCPUs. The Flower comparison ran on the other vCPUs.
The baseline has neither masking nor noise, so the new commit also ran with `secure_aggregation = false`.

| | 453799e | 56a97a04, defaults | 56a97a04, plain |
|---|---|---|---|
| `effective_ratio` | 1.242, 1.222, 1.228 | 1.147, 1.147, 1.148 | 1.204, 1.236, 1.230 |
| `time_ratio` | 1.063, 1.046, 1.039 | 1.052, 1.044, 1.046 | 1.160, 1.199, 1.191 |
| `counted_work` | 0.856, 0.857, 0.847 | 0.917, 0.911, 0.912 | 0.964, 0.970, 0.969 |
| `discarded_work` | 0.092, 0.094, 0.097 | 0.075, 0.081, 0.088 | 0.080, 0.080, 0.090 |
| Longest round, s | 9.6, 7.7, 8.8 | 8.8, 8.2, 8.4 | 8.7, 9.1, 12.1 |
| Median commit, s | 0.30, 0.17, 0.21 | 0.40, 0.41, 0.35 | 0.34, 0.36, 0.33 |
| Upload per update, kB | 615, 619, 613 | 471, 474, 475 | 583, 585, 590 |
| Download per update, kB | 1,227, 1,209, 1,232 | 338, 345, 343 | 141, 143, 140 |
| `slow_link_share` | 0.101, 0.104, 0.084 | 0.238, 0.240, 0.249 | 0.203, 0.214, 0.205 |
| Server CPU per update, ms | 43, 43, 46 | 64, 63, 60 | 39, 40, 37 |

- The defaults cost about 40% more server CPU than the baseline. The plain column shows that masking and its key holders explain the difference.
- **The plain job's ratio is no better than the baseline's.** It counts more work, and twice the share of slow links, in longer rounds. Its uploads keep 4.1 bits, where the masked ones fall to 3.3.
  That is my guess for the longer rounds, and it is untested.
- On defaults, 18 to 29 of about 260 assignments a round belong to phones that left before their delivery. That is the largest loss, and the scenario prescribes it.

## Flower 1.42.0

The method is that of [benchmarks/peers](../benchmarks/peers/README.md), with fedlap at 56a97a04. Up to five runs shared the machine on disjoint vCPUs: 4 for the periods, 8 for the costs and 6 for the SuperLink.

| System | Period / T | MB up, down | CPU s per round, small / large cohort | CPU s per added update |
|---|---|---|---|---|
| Flower | 3.046, 3.047, 3.058 | 4.27, 4.28 | 2.01 / 5.15, 0.80 / 3.35, 0.93 / 3.95 | 0.262, 0.213, 0.252 |
| fedlap, plain | 1.002, 0.997, 0.998 | 1.09, 0.11 | 3.40 / 11.07, 3.79 / 10.94, 3.45 / 11.23 | 0.034, 0.032, 0.035 |
| Flower, SecAgg+ over gRPC | 6.122, 6.118, 6.103 | 16.82, 4.46 | 2.20 / 10.05, 2.09 / 8.74, 2.53 / 8.82 | 0.654, 0.554, 0.524 |
| Flower, SecAgg+ on the SuperLink | 12.88, 12.82, 13.15 | 16.99, 10.74 | 11.37 / 15.65, 8.61 / 16.77, 10.10 / 16.02 | 1.43, 2.72, 1.97 |
| fedlap, masked | 1.001, 1.003, 1.005 | 1.06, 0.23 | 3.48 / 11.77, 3.68 / 11.50, 3.57 / 10.06 | 0.037, 0.035, 0.029 |

- The masked factors are 6.1 on the period (goal 4), 16.5 on bytes (10), and 17.7, 15.9 and 18.1 on CPU (10). The masked job trains a quarter of the values, and Flower trains all.
- The plain factors are 3.0 to 3.1 on the period (2.9), and **7.6, 6.7 and 7.2 on CPU (8)**. [The earlier 11.8 to 15.5](release-benchmarks.md) came from a machine on which Flower cost 0.29 to 0.46 s.
  fedlap cost 0.025 to 0.039 s there, so these runs show no gain in its cost per added plain update. Its fixed cost is 2.3 to 2.8 CPU seconds a round, against 4.6 there.

## The scenarios that need a whole machine

Each ran once, at 912e457f, which adds later fixes to the estimator and the aggregators' downloads.

| | `wide`, seed 304, alone | `large_blocks`, seed 301, on 10 vCPUs beside the real trainers |
|---|---|---|
| `effective_ratio` | 1.004 (1.04) | 1.111 |
| `counted_work` | 0.998 (0.98) | 0.993 (0.95) |
| `mean_upload_bits` | 4.02 (3.5) | 3.98 (3.5) |
| Commit | Median 0.70 s, p99 0.93 s (1 s) | Median 4.0 s, longest 15.6 s |
| Server CPU per update | 0.026 s | **0.436 s** (0.30 s): aggregators 0.254, coordinators 0.065, key holders 0.117 |
| Peak RSS of an aggregator, a coordinator, a key holder, MiB | 465, 261, 247 | 516 (768), 600 (1,024), 1,016 |
| Other figures | `coverage` 0.452 (0.40), `aggregation_error` 0.0008 (0.05) | The longest `announce` step took 0.06 s |

- `wide` meets every goal. Its median commit is slower than the 0.40 s that 0.3.0 measured on another machine.
- The old stall of `large_blocks` was in `announce`, and did not recur. One run does not explain it. The commits of 15.6 and 9.9 s belong to the two rounds with the most late uploads, 16 and 2.
- The CPU figure of `large_blocks` is from a contended machine, whose vCPUs waited 147 s for their host. The commit's stages took about twice as long as [on an idle one](commit-pipeline.md). The whole file has not run alone.

**`private_training` and `real_training` have no result.** They ran distilgpt2 with PyTorch on 22 vCPUs, because that machine had no SmolLM2. My timeouts ended them after 15 of 30 and 25 of 60 rounds, before any report or audit.
I had guessed rounds of 6 and 2 s, and they took 15 and 6 s, after one to two minutes of set-up. Allow about 11 and 9 minutes.
