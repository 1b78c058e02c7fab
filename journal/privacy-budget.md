# A budget per client, and how the planner spends it

**Problem.** The noise grows with the square root of what one client may spend, and a client that has spent it must stop. The old limit was a count of
1.2 times the mean rounds per client. On the uneven fleet half of each cohort was missing from round 210 on, and the ratio was 1.72.

The budget is now the cost of `margin` x `rounds` x `clients_per_round` / `fleet_size` consecutive rounds, and at least that of one pass or of `tenure_rounds`.
The margin is 2.2 plus four rounds, at most 3, and without a stated `fleet_size` up to 3.44 for a job that needs whole cohorts ([why](bugs/C10-absent-clients.md)).
Without the floor, a job of 20 rounds would replace its whole cohort every three rounds. Clients report what they have left and which rounds they have paid for, and the
leader invites and keeps only those that can pay.

## The supply

The leader converts each reported budget to affordable rounds, and sums them. A budget that ends before the job counts 80%, since its rest can be left with too few clients for a round.
A client that has checked in but never loaded the model counts as the mean of those that tried, less two standard errors. While that estimate blocks round 1, the leader invites more of them, so a poor sample cannot block it for good.
Afterwards the supply per remaining round limits the cohort. It includes the clients that will arrive at the recent rate, because phones are online for part of the day, and a new leader has seen only few.
Those that had checked in before a pause or a failover return only once, and set no rate. The open rounds' unpaid assignments are subtracted, and the first cohorts are limited too.

## The margin

`benchmarks/fleet_model` on the main job with 3,000 clients and 300 a round, one seed each. Noise is the deviation that harms the job, on the mean of the counted updates, and
an idealised planner that takes the 2,000 cheapest clients reaches about 7.3.

| Margin | Ratio | Updates in the last pass | Slowest quarter's share of the steps | Noise |
|---|---|---|---|---|
| 1.45, the first guess | 1.271 | 182 | 0.21 | |
| 1.7 | 1.120 | 240 | 0.21 | |
| 2.0 | 1.059 | 340 | 0.19 | 8.95 |
| 2.2 | 1.055 | 342 | 0.19 | 9.81 |
| 2.5 | 1.042 | 349 | 0.17 | 11.0 |
| 3.0 | 1.043 | 345 | 0.17 | 12.8 |
| No limit | 1.029 | 347 | 0.16 | |

The first guess came from the idealised model, and was wrong for two reasons. A real cohort delivers 1.16 times `clients_per_round`, since only its best updates have all their
steps. And the planner prefers fast processors, so they run out first, slow ones take their place, and the period grows. So a generous budget is not almost free, as the idealised model had it:
between margins of 2 and 2.5, 0.017 of the ratio costs 23% more noise.

## What did not help, and what did

All at a margin of 2 unless stated.

| Change | Ratio | Download per update, kB | Kept |
|---|---|---|---|
| None | 1.059 | 207 | |
| Release and invite by the price of the next round, to the power 1 or 2 | 1.064 | 204 | No. A repeat costs 2.2 after three passes and 2.7 after one, which is too flat to plan for |
| Look ten rounds ahead before an invitation | Within 0.006 | | No |
| Returning clients may catch up for 1 or 1.5 times the cohort's patches, instead of 0.25 | 1.051-1.057 | 222-236 | 0.75, which keeps the download within its goal |
| Slow processors count up to 8 times instead of twice, at a margin of 2.2 | 1.035 | 219 | No. Where the budget does not bind, the slowest quarter then does 7% of the steps |

## After the first real runs

Sixty rounds of the main job on separate machines counted 0.94 of the work, where the model had 0.96, and 40 of the 2,600 assignments went to absent members for lack of
ready clients. The model again, with 2,000 clients and 200 a round:

| Change | Ratio | Counted work | Slowest quarter's share; in `realistic` | Kept |
|---|---|---|---|---|
| None | 1.045 | 0.961 | 0.19; 0.158 | |
| 3% more standby clients | 1.043 | 0.963 | 0.18; 0.157 | Yes |
| That, and slow processors count up to 2.5 times, by the cube of their slowness | 1.033 | 0.963 | 0.175; 0.148 | Yes |
| Up to 3 times, by the fourth power | 1.032 | 0.964 | 0.17; 0.134 | No |
| The period's exponent doubles below 96% work, not 93% | 1.065 | 0.974 | 0.19; 0.172 | No |

These all lie on one trade-off between the ratio and the slow processors' share. The choice favours the main job, and puts `realistic` at the edge of its goal of 0.15.

## Not built: smaller repeats

A client could send a repeat at a fraction w of the norm, and pay w^2 + 2 rho w. No client would ever run out, so the ratio would be that of no limit. By calculation the noise at
w = 0.4 would be about 8.2 instead of 9.8. But a third of the counted work would then carry less signal than it is counted for, and the ledgers of client, key holders and audit would need a weight per round.

## Jobs that continue one another

| Option | Outcome |
|---|---|
| Each job has its own epsilon, and the statement adds them up | Honest, but `--from` would give every client a new budget of 8 under a policy that says 8 |
| Charge the continuation the most that any client could have spent | After 60 rounds some client has spent everything, so no job could continue after a lost key |
| **One account for the chain, in each client's ledger and at the key holders** | The continuation's noise is planned from the [clients' real costs](bugs/C10-budget-that-does-not-exist.md), and it is refused below 5% |

An operator can still export a model and submit it as a new job. That is a new account, and only `max_total_epsilon` limits the sum.
