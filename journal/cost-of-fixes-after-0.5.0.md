# What the fixes after 0.5.0 cost together

52950b07 (0.5.0) and e0cc848d ran alternately, three times each without a warm-up run, on an otherwise idle virtual machine with 32 AMD EPYC cores. Nothing was tuned.
e0cc848d has the fixes of the clients' tensors and state, revocation, privacy statements, backups and aggregators. It lacks those of downloads, of the allocation of clients and most of replication.

```sh
python benchmarks/run_scenarios.py uniform --key server_cpu_seconds_per_update --key commit_seconds.p50
```

A cell lists the runs in order. Every run met the scenario's goals and passed the audit.

| `uniform` | Goal | 52950b07 | e0cc848d | Change of the median |
|---|---|---|---|---|
| `effective_ratio` | 1.02 | 1.020, 1.011, 1.011 | 1.017, 1.013, 1.016 | +0.005, within the old range |
| `counted_work` | 0.99 | 1, 1, 1 | 1, 1, 1 | 0 |
| `training_duty` | 0.97 | 0.997, 0.997, 0.998 | 0.996, 0.997, 0.995 | -0.001 |
| Server CPU per update, ms | | 59, 60, 57 | 66, 60, 61 | +4% |
| Median commit, ms | | 229, 234, 219 | 275, 227, 244 | +7% |

`large_blocks` has not been compared. Each file in [bugs](bugs/README.md) has its own fix's cost in availability and formats.
