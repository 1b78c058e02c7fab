# What the fixes of 0.4.0 cost together

4d3e2e4 (0.3.0) and a commit with the fixes ran alternately, three times each without a warm-up run, on an otherwise idle virtual machine with
32 AMD EPYC cores and 128 GiB. Nothing was tuned. Each commit ran under its own emulator and audit. All runs were masked and shaped, had epsilon 8,
committed every round and passed the audit.

A cell lists the runs in order, and bold marks a missed goal. "Change" compares the medians. "Host wait" is how long the machine's cores waited for their host.
Figures that the commands do not print come from `runs/NAME/report.json`.

## `faults` and `realistic`

The whole of `faults` and 40 of the 300 rounds of `realistic` started together, so they shared the cores and the disk until `realistic` ended.

```sh
keys="--key server_cpu_seconds_per_update --key commit_seconds.p50"
python benchmarks/run_scenarios.py realistic --set rounds=40 $keys &
python benchmarks/run_scenarios.py faults $keys
```

The first pair met a contended host: the host wait was 544 s for 4d3e2e4 and 303 s for d208c82, and at most 2.2 s in the other runs.

| `faults` | Goal | 4d3e2e4 | d208c82 | Change |
|---|---|---|---|---|
| `effective_ratio` | 1.08 | 1.057, 1.054, 1.053 | 1.053, 1.060, 1.060 | +0.006 |
| `counted_work` | 0.96 | 0.979, 0.979, 0.978 | 0.981, 0.979, 0.978 | +0.001 |
| Median round, s | 4.1 | 4.02, 4.02, 4.02 | 4.02, 4.02, 4.02 | 0 |
| Longest round (kill of all servers), s | 13 | 10.5, 9.9, 9.9 | 9.9, 10.0, 10.3 | +1% |
| Server CPU per update, ms | | 87, 85, 76 | 88, 95, 97 | +11% |
| Median commit, ms | | 218, 185, 168 | 185, 201, 219 | +9% |
| CPU of the emulated fleet, s | | 181, 173, 154 | 201, 218, 218 | +26% |

Both commits met every goal in every run, with 6 leader changes. No fault's median delay rose by more than 0.13 periods.
Round 63, the third after the kill of all servers, took 6.3 to 6.7 s, against at most 5.7 s before.

| `realistic`, 40 rounds | Goal at 300 rounds | 4d3e2e4 | d208c82 | Change |
|---|---|---|---|---|
| `effective_ratio` | 1.06 | **1.066**, 1.020, 1.052 | **1.071**, **1.060**, 1.058 | +0.008 |
| `counted_work` | 0.94 | 0.948, 0.955, 0.959 | 0.943, 0.947, 0.950 | -0.008 |
| `discarded_work` | 0.07 | **0.074, 0.074, 0.072** | **0.071, 0.075, 0.072** | -0.002 |
| `slow_compute_share` | 0.15 | **0.130, 0.118, 0.134** | **0.114, 0.122, 0.132** | -0.008 |
| `coverage` | 0.78 | **0.465, 0.463, 0.473** | **0.463, 0.457, 0.463** | -0.002 |
| Server CPU per update, ms | | 47, 43, 44 | 53, 59, 53 | +22% |
| Median commit, ms | | 227, 176, 172 | 274, 255, 222 | +45% |
| CPU of the emulated fleet, s | | 133, 111, 111 | 180, 191, 171 | +62% |

d208c82 exceeded the ratio's goal in two runs, once by less than 0.001, and 4d3e2e4 in one. The ranges overlap, but d208c82 was higher in every pair.
The CPU time rose in all three server roles.

## `realistic` alone

The same command ran again without `faults`, to check the missed ratio.

| `realistic`, 40 rounds | Goal at 300 rounds | 4d3e2e4 | 8463d6d | Change |
|---|---|---|---|---|
| `effective_ratio` | 1.06 | 1.020, 1.057, **1.063** | 1.059, 1.055, 1.052 | -0.002 |
| `counted_work` | 0.94 | 0.958, 0.959, 0.962 | 0.955, 0.953, 0.947 | -0.006 |
| Server CPU per update, ms | | 44, 48, 45 | 58, 57, 61 | +29% |
| Median commit, ms | | 169, 179, 155 | 231, 231, 258 | +37% |
| Its `store_sums` step, ms | | 29, 34, 28 | 45, 45, 51 | +55% |
| Its `release` step, ms | | 32, 39, 34 | 52, 52, 58 | +53% |
| Its `replicate` step, ms | | 21, 23, 20 | 36, 36, 43 | +71% |
| CPU of the emulated fleet, s | | 117, 119, 115 | 177, 173, 198 | +51% |
| CPU of the whole run with its clients, s | | 359, 364, 348 | 452, 446, 501 | +26% |
| Host wait, s | | 0.6, 0.3, 0.3 | 0.5, 0.4, 48 | |

The miss did not recur: at 40 rounds the ratio of either commit scatters across its goal. The higher CPU time, the longer commit and the lower `counted_work` did recur.
Both commits again missed the goals for `discarded_work`, `slow_compute_share` and `coverage` in every run.

An earlier comparison had the fixes up to 69f37ce:

| `realistic`, 40 rounds | 4d3e2e4 | 69f37ce | Change |
|---|---|---|---|
| `effective_ratio` | 1.034, **1.061**, 1.048 | 1.049, 1.052, 1.040 | +0.001 |
| `counted_work` | 0.948, 0.954, 0.956 | 0.946, 0.952, 0.955 | -0.002 |
| Server CPU per update, ms | 46, 49, 45 | 53, 51, 48 | +12% |
| Median commit, ms | 179, 196, 161 | 206, 191, 169 | +7% |
| CPU of the whole run with its clients, s | 380, 385, 352 | 448, 429, 406 | +13% |

## `large_blocks`

```sh
python benchmarks/run_scenarios.py large_blocks --set rounds=4 --key commit_seconds.p50 --key round_seconds.max
```

| `large_blocks`, 4 of 6 rounds | Goal | 4d3e2e4 | 15ff65e | Change |
|---|---|---|---|---|
| Server CPU per update, s | 0.30 | **0.349**, 0.284, 0.275 | **0.443, 0.465, 0.452** | +59% |
| Peak RSS of an aggregator, MiB | 768 | 501, 503, 493 | 643, 619, 613 | +24% |
| Peak RSS of a coordinator, MiB | 1,024 | 529, 530, 521 | 631, 630, 629 | +19% |
| `counted_work` | 0.95 | 1, 1, 1 | 1, 1, 1 | 0 |
| `effective_ratio` | | 1.096, 1.095, 1.094 | 1.133, 1.159, 1.146 | +0.051 |
| Longest round, s | | 63.4, 63.5, 63.6 | 63.7, 69.3, 65.2 | +3% |
| Median commit, s | | 1.95, 1.96, 2.02 | 2.33, 2.34, 2.24 | +19% |
| Its `reduce` step, s | | 0.46, 0.47, 0.56 | 0.71, 0.68, 0.72 | +51% |
| CPU of the aggregators, s | | 211, 161, 154 | 278, 290, 287 | +78% |
| CPU of the coordinators, s | | 50, 46, 46 | 56, 60, 55 | +22% |
| CPU of the key holders, s | | 41, 38, 38 | 48, 50, 48 | +26% |
| CPU of the emulated fleet, s | | 527, 481, 474 | 710, 719, 692 | +48% |
| Host wait, s | | 39, 28, 10 | 15, 204, 15 | |

**15ff65e misses the CPU goal in every run, and 4d3e2e4 met it in two of three.** Most of the servers' increase is in the aggregators, which now verify each update's
[commitment](bugs/E2-range-verdict.md) and their [spool](bugs/A6-unverified-spool.md). No profile confirms that these are the cause.

The higher ratio is 12 s in a job of 263 s, of which the four commits explain about 1.5 s. The emulator now encodes a whole update before its upload, to compute
the commitment, where it encoded one chunk. That may explain the rest. Four rounds do not show whether the delay occurs once or grows with the job.

## Not measured

- No run attributes a cost to one fix. The fleet's CPU time includes the changes of the emulator as well as the client's.
- The clients are synthetic, so no run shows what the [fixed schedule](bugs/E1-template-timing.md) costs a real trainer.
- `realistic` and `large_blocks` at their full lengths.
