# Clients that idle and still lose steps

In a run of the main job on 0.2.0, 43% of the updates lacked steps, and those clients had idled for a mean of 0.9 s of an 11.7 s
period before the round. It looked as if the pacer wasted that time.

## Where the steps go

The fleet model with `main_job.toml` at 300 clients a round and 100 rounds, one seed, with the default commit time. 39% of the updates lack
steps, 1.56 of 20 per update:

| Before the round the client | Share of updates | Steps lost in each | Of the 1.56 |
|---|---|---|---|
| Had just finished the previous one | 27.7% | 3.7 | 1.04 |
| Waited for its base (mean 0.7 s), after another short round | 7.6% | 4.4 | 0.34 |
| Had no previous round | 3.1% | 4.9 | 0.15 |
| Waited after a full round | 0.4% | 9.5 | 0.04 |

So the guess was mostly wrong. The planner chooses a period near the median client's training time, and slower processors lose
steps while they never pause. The idle time of the second row is worth one step each, 0.08 per update.
It arises when the upload's reserve, the commit and the patch together exceed a period. The next round cannot start
early, because it needs its base. The time can only go to the previous round, out of the upload's reserve.

## Rules for the end of training

- **previous:** stop when 1.6 steps (one, and 3% of a round for jitter) no longer fit before the preferred width's reserve.
- **no_jitter:** keep the jitter allowance only before the smallest width. Overrunning a larger one costs a width, not the update.
- **until_base:** go on, down to the smallest width, until the next base has arrived.
- **smallest_width:** always reserve only for the smallest width. This is the limit of any rule.

Means of 12 seeds. `main_job` has 200 of 2,000 clients, 80 rounds, no faults and `commit_seconds=1.5`; `hard_fleet` has 150 rounds. Cells are
`effective_ratio`, `counted_work` and `mean_upload_bits`.

| Rule | `main_job` | `hard_fleet` |
|---|---|---|
| previous | 1.009, 0.959, 3.27 | 1.044, 0.958, 2.32 |
| **no_jitter** | 1.008, 0.962, 3.27 | 1.048, 0.959, 2.33 |
| until_base | 1.006, 0.962, 3.24 | 1.043, 0.959, 2.32 |
| both | 1.003, 0.964, 3.23 | 1.049, 0.960, 2.32 |
| smallest_width | 0.988, 0.977, 2.55 | 1.032, 0.968, 1.96 |

With four seeds `both` seemed to gain 0.03 on `hard_fleet`; twelve showed that to be noise. The ratios of the first four rows cannot be told apart.

`no_jitter` ships: it gains 0.3% of the work and costs no stripes. `until_base` buys 0.3% with 0.7% of the stripes, and `smallest_width` 2% with 22%.
Under noise every update is scaled to a norm that follows its stripes, not its steps, so these would improve the ratio and probably
harm learning. The model's steps have almost no jitter, and no rule was compared in `fedlap simulate`.

The commit matters as much as any rule: at 0.15, 1.5 and 3 s the previous rule gives 1.006, 1.009 and 1.022, with 3.45, 3.27 and 3.05 bits.

[experiments/stop_time.py](experiments/stop_time.py) runs each rule.
