# What the fixes of 0.4.0 cost together

The scenario `realistic`, shortened to 40 rounds, ran on 4d3e2e4 and 69f37ce alternately, three times each, on an otherwise idle machine with 32 AMD EPYC cores. Nothing was tuned.

```sh
python benchmarks/run_scenarios.py realistic --set rounds=40 --key server_cpu_seconds_per_update --key commit_seconds.p50
```

| | 4d3e2e4 | 69f37ce |
|---|---|---|
| `effective_ratio` | 1.034, 1.061, 1.048 | 1.049, 1.052, 1.040 |
| `counted_work` | 0.948, 0.954, 0.956 | 0.946, 0.952, 0.955 |
| Server CPU per update, ms | 46, 49, 45 | 53, 51, 48 |
| Median commit, ms | 179, 196, 161 | 206, 191, 169 |
| CPU of the whole run with its clients, s | 380, 385, 352 | 448, 429, 406 |

The ratio did not change beyond its scatter. The median server CPU rose by 12%. The scenario's clients are synthetic, so it does not show what the
[fixed schedule](bugs/E1-template-timing.md) costs a real trainer. `faults` and `large_blocks` have not been compared yet.
