# What the fixes after 0.5.0 cost together

**With 200 MB blocks, the servers need twice the CPU time per update: 0.71 s instead of 0.35 s, against a goal of 0.30 s.** With the small blocks of `uniform` they need 5% more, and every goal holds on a quiet host.
That is for the dense updates of `large_blocks`. **With the main job's default updates in `real_scale`, they need 47% more, and `effective_ratio` rose from 1.185 to 1.232.**

In each comparison, 52950b07 (0.5.0) and a commit with fixes ran alternately, three times each without a warm-up run, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Nothing was tuned. Each commit ran under its own emulator, and every run passed the audit.

A cell lists the runs in order, and bold marks a missed goal. "Change" compares the medians. "Host wait" is how long the machine's cores waited for their host.
Figures that the commands do not print come from `runs/NAME/report.json`.

## `large_blocks`

Both commits ran 4 of the 6 rounds, because six full runs and the installations might have exceeded the hour available. All runs were masked and shaped, and had epsilon 8.

```sh
python benchmarks/run_scenarios.py large_blocks --set rounds=4 --key commit_seconds.p50 --key round_seconds.max
```

| `large_blocks`, 4 of 6 rounds | Goal | 52950b07 | 1b94fb63 | Change |
|---|---|---|---|---|
| Server CPU per update, s | 0.30 | **0.351**, 0.294, **0.423** | **0.719, 0.679, 0.709** | +102% |
| `effective_ratio` | | 1.136, 1.146, 1.200 | 1.172, 1.163, 1.171 | +0.025, within the old range |
| `counted_work` | 0.95 | 1, 1, 0.985 | 0.9996, 0.9985, 0.9974 | -0.0015 |
| Median commit, s | | 2.69, 1.72, 3.11 | 3.50, 2.16, 2.51 | -7%, within the old range |
| Longest commit, s | | 3.37, 1.90, 4.73 | 5.28, 4.04, 4.38 | +30%, within the old range |
| Median `unmask` step, s | | 0.67, 0.38, 0.93 | 1.90, 0.80, 1.13 | +70% |
| Longest `unmask` step, s | | 0.89, 0.44, 1.10 | 3.72, 2.53, 2.74 | +207% |
| Longest round, s | | 61.7, 63.1, 77.1 | 63.8, 61.9, 60.5 | -2% |
| Peak RSS of an aggregator, MiB | 768 | 534, 522, 536 | 534, 540, 520 | 0% |
| Peak RSS of a coordinator, MiB | 1,024 | 607, 613, 626 | 629, 604, 608 | -1% |
| CPU of the aggregators, s | | 184, 146, 214 | 344, 326, 339 | +84% |
| CPU of the key holders, s | | 74, 70, 94 | 227, 219, 225 | +204% |
| CPU of the coordinators, s | | 45, 38, 50 | 46, 41, 45 | 0% |
| CPU of the emulated fleet, s | | 855, 796, 966 | 874, 847, 858 | 0% |
| Host wait, s | | 198, 18, 1,879 | 23, 23, 186 | |

The host was busier during the runs of 52950b07, above all the third, so the medians probably understate the cost. In the second pair, both met a quiet host:
the CPU time per update rose by 131%, the median commit by 26% and the ratio by 0.017.

**The likely cause is 124e9888, whose [range check sums every word](bugs/r6-D6-unsampled-values.md).** It adds one pass over each update at the aggregator and one at the key holders' leader.
Those two roles rose by almost the same amount, 155 and 151 s, or about 0.18 s per update each, and the other roles did not rise. Neither a profile nor a run with `range_check = "sampled"` confirms it.

## `real_scale`

This is the main job with 200 MB blocks, 2,000 clients a round and epsilon 8, cut to 2 rounds and 3 blocks, without server faults. [Where the time goes](where-the-time-goes.md) has the commands and the phases.
The goals are for 20 rounds; two rounds overweight the start and the end. The median of two commits is their mean.

| `real_scale`, 2 of 20 rounds | Goal | 52950b07 | e61fc5bd | Change |
|---|---|---|---|---|
| `effective_ratio` | 1.06 | **1.185, 1.202, 1.182** | **1.232, 1.254, 1.214** | +0.047 |
| `counted_work` | 0.95 | **0.935, 0.932, 0.937** | **0.910, 0.911, 0.924** | -0.024 |
| Server CPU per update, s | 0.10 | **0.129, 0.119, 0.104** | **0.175, 0.191, 0.174** | +47% |
| Duration, s | | 354.4, 358.4, 354.4 | 358.6, 365.6, 359.1 | +1.3% |
| Median commit, s | | 2.76, 1.97, 1.32 | 11.49, 5.98, 3.10 | +204% |
| Longest commit, s | | 3.96, 2.37, 1.34 | 20.98, 9.58, 3.27 | +304% |
| Median `unmask` step, s | | 0.81, 0.57, 0.34 | 1.32, 2.00, 0.88 | +132% |
| Median upload request, s | | 14.4, 13.6, 12.8 | 16.2, 16.1, 16.0 | +19% |
| Late updates without a fault | | 85, 60, 28 | 135, 243, 92 | +125% |
| CPU of the aggregators, s | | 360, 315, 273 | 422, 447, 417 | +34% |
| CPU of the key holders, s | | 139, 142, 127 | 255, 269, 259 | +86% |
| CPU of the coordinators, s | | 55, 57, 49 | 58, 63, 59 | +7% |
| CPU of the emulated fleet, s | | 1,094, 1,070, 948 | 996, 1,035, 983 | -7%, within the old range |
| Host wait, s | | 1,109, 142, 2.4 | 3.1, 3.9, 2.8 | |

Every run of e61fc5bd was worse than every run of 52950b07 in the ratio, the counted work, the CPU time per update and the median commit, although the host was busier during two runs of 52950b07.
In the third pair, both met a quiet host: the CPU time per update rose by 68%, the median commit by 135% and the ratio by 0.032.
The aggregators and the key holders again rose by similar amounts, 107 and 120 s, which fits the range check. No run with `range_check = "sampled"` confirms it here either.

## `uniform`

```sh
python benchmarks/run_scenarios.py uniform --key server_cpu_seconds_per_update --key commit_seconds.p50
```

| `uniform`, all 40 rounds | Goal | 52950b07 | c2e1688a | Change |
|---|---|---|---|---|
| `effective_ratio` | 1.02 | 1.012, 1.012, 1.008 | 1.013, 1.012, 1.014 | +0.001 |
| `counted_work` | 0.99 | 1, 1, 1 | 1, 1, 1 | 0 |
| `training_duty` | 0.97 | 0.999, 0.998, 0.997 | 0.997, 0.998, 0.997 | -0.001 |
| Server CPU per update, ms | | 60.6, 63.1, 56.0 | 76.1, 63.4, 61.7 | +5%, just above the old range |
| Median commit, ms | | 231, 227, 222 | 260, 222, 213 | -2% |
| Longest commit, ms | | 337, 320, 268 | 751, 296, 263 | -7% |
| Host wait, s | | 0.6, 1.8, 0.1 | 38, 0.2, 0.1 | |

A later comparison ran 309bb31c, which has all fixes. The host was busy during its last three runs, so the medians mix its effect with the code's. In the only quiet pair, the first, 309bb31c was no slower.

| `uniform` | Goal | 52950b07 | 309bb31c | Change |
|---|---|---|---|---|
| `effective_ratio` | 1.02 | 1.012, 1.016, **1.029** | 1.011, **1.034, 1.021** | +0.005, within the old range |
| `counted_work` | 0.99 | 1, 1, 0.9998 | 1, 0.9998, 0.9990 | -0.0002 |
| `training_duty` | 0.97 | 0.999, 0.996, 0.993 | 0.998, 0.992, 0.995 | -0.001 |
| Server CPU per update, ms | | 67.0, 62.8, 70.0 | 65.7, 77.6, 79.3 | +16% |
| Median commit, ms | | 264, 237, 515 | 232, 577, 492 | +86%, within the old range |
| Longest commit, ms | | 311, 515, 740 | 277, 943, 764 | +48% |
| Host wait, s | | 1.1, 31, 403 | 0.9, 492, 363 | |

An earlier comparison ran e0cc848d, which has the fixes of the clients' tensors and state, revocation, privacy statements, backups and aggregators. It lacks those of the range check, of downloads, of the allocation of clients and most of replication.

| `uniform` | Goal | 52950b07 | e0cc848d | Change |
|---|---|---|---|---|
| `effective_ratio` | 1.02 | 1.020, 1.011, 1.011 | 1.017, 1.013, 1.016 | +0.005, within the old range |
| `counted_work` | 0.99 | 1, 1, 1 | 1, 1, 1 | 0 |
| `training_duty` | 0.97 | 0.997, 0.997, 0.998 | 0.996, 0.997, 0.995 | -0.001 |
| Server CPU per update, ms | | 59, 60, 57 | 66, 60, 61 | +4% |
| Median commit, ms | | 229, 234, 219 | 275, 227, 244 | +7% |

## Not measured

- `large_blocks` at its full length, or at a commit after 1b94fb63.
- `real_scale` beyond two rounds, or with its server faults.
- No run attributes a cost to one fix. Each file in [bugs](bugs/README.md) has its own fix's cost in availability and formats.
