# A prediction that can be negative

**Problem.** `job validate` expected `log(1 + k x rate) / log(1 + k)` of the learning, which is positive for any cohort. It was fitted to cohorts of 500 and more.
A model tester's five clients were promised 4%, and their loss rose from 2.802 to 2.845.

**Cause.** The planner lowers the rate until the noise costs a fixed loss. So a smaller cohort learns less and pays the same, and below some size it loses. The rule had no term for that cost.

I added runs of `benchmarks.quality` at epsilon 8 with 60 rounds, the model's own block size, and two trained clients, one seed each. The rest are the [earlier runs](cohort-quality.md) of 300 rounds.

| Clients a round | Measured gain, nats | Old rule | Logarithm less a cost | **Power law less a cost** |
|---|---|---|---|---|
| 5 | -0.070 | +3% | -0.032 | -0.042 |
| 20 | +0.023 | +10% | +0.041 | +0.014 |
| 500 | 0.393 | 39% | 0.409 | 0.406 |
| 2,000 | 0.698 | 63% | 0.663 | 0.683 |
| 20,000 | 0.941 | 84% | 0.947 | 0.950 |
| Largest error in all 12 runs | | | 0.041 | 0.028 |

Below 0.04 nats the statement names no share, and says that the model may get worse, or below zero that it will. The cost grows with the square of `server_learning_rate`,
which the old rule ignored; no run checks that. The fitted cost, 0.064 nats, is below the 0.11 that the two smallest cohorts alone suggest, so the rule is optimistic for tiny ones.

The fit did not use the [job of 100 real clients](real-input.md), which gained 0.324 nats. The rule gives 0.285 for its rate.
For a later run of the benchmark with 100 clients it had predicted 0.202, and the run gained 0.196.

Exports store the sentence, and `verify` compares it, so jobs of earlier formats keep the old rule.

## After the norms, and with more tokens

The constants were fitted before [a norm per update](update-norms.md). I checked them against seven later [rehearsals](hours-to-quality.md), each with six or eight trained clients.
They held, but the rule ignored `batch_size`. It now multiplies the steps by its root, as `local_steps` already counted: half of that exponent is the longer update, and half its better alignment.

| Job | Final loss | Predicted before | Now |
|---|---|---|---|
| 2,000 of 20,000, epsilon 8, 300 rounds | 2.125 | 2.132 | 2.132 |
| That, with `batch_size = 3` | 2.030 | 2.132 | 2.033 |
| 6,500 of a million, epsilon 2, 300 rounds | 1.969 | 1.961 | 1.961 |
| 60 rounds, with a tenure of 14 | 2.252 | 2.274 | 2.274 |
| 60 rounds, with a tenure of 4 and 16 stripes | 2.189 | 2.168 | 2.168 |
| 50 rounds of 20 steps | 2.174 | 2.148 | 2.148 |
| 30 rounds, with `batch_size = 3` and 10 stripes | 2.228 | 2.332 | 2.220 |

No run had a batch above 3. The rule assumes that clients have the chats to fill their rounds.
