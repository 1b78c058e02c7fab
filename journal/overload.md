# Three collapses under 20,000 clients

The control plane had passed its test on one machine with plain updates ([check-in-tier.md](check-in-tier.md)). With masking and
on separate machines, `main_job` and `tenfold` each collapsed. In every case a timeout discarded finished work, and its retry
added more, so the load stayed after its cause had gone.

## 1. Range checks at the key holders

Every upload needs one answer from the key holders' leader, which then cost about 1.2 ms. Aggregators sent batches of up to 1,024
queries with a timeout of 1 s. Once one batch was late, the next was full, timed out too, and was computed again. `tenfold`
and `main_job` both stopped, the latter in round 37.

| Change | Effect |
|---|---|
| Batches of 128 | A batch fits its timeout many times over |
| Batches take turns in slices on the event loop | Heartbeats and releases no longer wait behind queries |
| A cache of answers | A retry costs 0.04 ms |
| One dense keystream where the samples are close together | 0.5 ms per envelope with small blocks |
| A leader timeout of 1 ms per client, up to 5 s | A busy leader is not deposed, which would add a reconnect burst |

## 2. The first cohort

The second run's first two commits took 20 to 21 s, and later ones 3 to 12 s. The first cohorts had 1.1 times
`clients_per_round`, because no delivery share was known yet, so the leader waited for stragglers. They now open at the
limit of 1.3.

## 3. The accept queue after a failover

The second run had 12 aggregators with 2 cores, each about 65% busy with 10,000 connections. It never recovered from the leader's kill in
round 12. The accept queue stayed full at 4,097, with 287,000 overflows: a connection waited longer than its client's timeout, so
the aggregator spent its time on handshakes with clients that had left.

The listener now accepts into its own queue, starts the newest connection first, and skips those whose peer has closed. Under
overload some clients then succeed at once, where before all of them failed late.

The third run lost 0.04 periods to the same kill. It also had 3 cores per aggregator instead of 2, so it does not show
that the listener's change is enough by itself.

## What breaks next

The third run's aggregators used 0.61 cores each on average. A commit, measured until the
first client sees it, took 11.9 s in the median against a goal of 6 s at p99; the leader's own figure was 5 to 9 s. We did not profile where that time goes. It is
hidden at T = 60 s, and would not be at 20 s. More aggregators divide their part. The key holders' leader is one process that opens every envelope, so its
0.5 ms each is a limit of about 120,000 updates a minute that no added node lifts.

## A slow event loop

With three aggregators left for 19,000 phones, each held 8,000 accepted sockets whose peers had given up, and 12,000 clients became absent. A request for the metrics took 200 ms of
every iteration of the event loop. The listener started 2 to 16 handshakes and read 64 connections per iteration, so four iterations a second set its throughput. It also reaped abandoned sockets
only up to the first live one.

Each queue now runs further batches for a share of the time that its backlog has waited: 0.25 for handshakes and 0.1 for the others, for at most 50 ms. A fixed time per iteration would either be too
short for such a loop, or delay the requests of a fast one. Waiting sockets expire after 10 s.

| [slow_loop.py](experiments/aggregator/slow_loop.py), one run each | Served of 5,000 | Open descriptors at the end |
|---|---|---|
| One batch per iteration | 354 | 4,410 |
| Shares of time | 3,650 | 139 |

The rate of `benchmarks/check_ins.py` did not change: 1,404 and 1,311 before, 1,344 and 1,383 after, on two cores.

## Equal quotas for unequal jobs

Three jobs with 11, 3.4 and 3.4 GB per round and aggregator got 7.3 GB each of a 22 GB spool, so the leader cut the large job's stripes while the spool held 7 GB. A job's demand was two rounds of
the whole cluster's uploads, which always exceeded an equal share. It is now one round of this aggregator's part, which gives 13.6, 4.2 and 4.2 GB (computed).
The reserve for the oldest round stays at 1.5 shares: a refusal costs a retry, whereas too small a reserve drops all uploads of the next round.
