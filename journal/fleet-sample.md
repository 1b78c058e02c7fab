# A sample of the fleet replaces the census

**Problem.** The leader kept every client that had checked in for a week, each client's charged rounds, and each one's affordable rounds: 3.2 GB at 10 million phones.
A failover lost them, so the record held counts and quantiles without ids, which every later revocation had to correct by a guess. Twenty-six bugs came from repairing that third ledger.

**Design.** A `HashSample` keeps the clients whose hash starts with n zero bits, and raises n whenever it has more than 2,048. All nodes choose the same clients, so samples merge by union.
Each aggregator keeps one, in memory and in a file, and a new leader merges them in its first exchange. Entries have ids, so a revocation simply removes one.

| Option | Outcome |
|---|---|
| Require `fleet_size`, and predict nothing | Smallest, but the default `fleet_size` is documented |
| One sample for everything | With 2,600 invited of a million, it has five clients that have reported a budget. So each job has a second sample, of the clients that loaded its model |
| The k smallest hashes | A merge after an expiry needs a threshold anyway. Powers of two also give integer weights |
| The sample in the replicated record | Every commit would carry it, and its loss costs only time |
| Plan from the key holders' ledger alone | A client also pays for an update that a full spool refuses, and such a continuation would never start. The sampled `remaining_cost` caps the plan |

A client no longer sends its ranges of rounds. It sends the price of its next five, which the leader could not compute anyway once updates have their own norms.

## Jobs that spend their budgets and stop

[scarce_budgets.py](experiments/scarce_budgets.py) draws 100 short jobs. It runs each in the fleet model with the smallest fleet that opens round 1, and with one client more.
Each row includes those above it that were kept.

| Change | Of 200, stop | Share of the fleet that round 1 needs | Kept |
|---|---|---|---|
| 0.4.0 | 26 | 18.8% | |
| The sample | 28 | 18.8% | Yes |
| A client supplies only the passes of the busiest block that it can pay for | 15 | 19.1% | Yes |
| Round 1 also demands spare members for those passes | 4 | 19.5% | No: a tested job that can finish then waits |
| The first cohorts get no spare members that the budgets do not pay for | 6 | 19.1% | Yes |
| The limit is not computed again for round 2 | 4 | 19.1% | Yes |
| [A norm per update](update-norms.md), and the scheduler's later changes | 3 | 18.8% | Yes |

The last ones stop one or two rounds early. In the one that I traced, the limit rose once a fresh budget covered all remaining rounds, and the larger cohorts used up the first passes of the last two blocks.
An exact answer needs each client's price per block, and a matching.

## Continuations behind queued jobs

In one promise check, the fifth continuation waited in round 1, and 19 of 24 clients could not take part. Its records were lost. The first suspects were the restore and the grace period,
but [a model of that workload](../tests/coordinator/test_queued_continuations.py) has the symptom without either. The prediction had three faults:

| Fault | Fix |
|---|---|
| A queued job's reserve was added to the clients that had spent most, also beyond their budgets. They cannot pay it, so others do, whom the next plan took for fresh | What a rank cannot pay falls on the others |
| The reserve was added to the ledger, and the reports were compared with that sum, so it hid updates that no key holder saw | It is added to the greater of ledger and reports |
| A report was read with its job's descriptor, which a restore can drop | The sample stores the account and the cost |

The model has 24 clients and submits continuations while they are accepted. Each cell counts, of 100 seeds, those in which a job stopped early. It has no restore.

| Queued jobs, at most | Unseen updates | Before | In round 1 | After | Finished jobs a seed, before and after |
|---|---|---|---|---|---|
| 2 | 15% | 39 | 0 | 0 | 6.3, 6.8 |
| 2 | 100% | 44 | 0 | 0 | 6.1, 6.8 |
| 5 | 15% | 93 | 4 | 0 | 5.9, 7.4 |
| 5 | 100% | 97 | 6 | 0 | 5.4, 7.4 |

Without unseen updates only the first fault applies, and 18 of 50 seeds with two queued jobs stopped; now none does. The reserve still assumes one cohort or the whole fleet.
A bound for every possible cohort was not built: by calculation it would leave the next plan a third of the budget that it has now.

## Not built

Aggregators still forward every idle check-in to the leader, which decides each invitation. Once they stop, they need forward only the sampled ones.
