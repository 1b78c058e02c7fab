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

The last four stop one or two rounds early. In the one that I traced, the limit rose once a fresh budget covered all remaining rounds, and the larger cohorts used up the first passes of the last two blocks.
An exact answer needs each client's price per block, and a matching.

## Not built

Aggregators still forward every idle check-in to the leader, which decides each invitation. Once they stop, they need forward only the sampled ones.
