# Ten times the fleet: a queue for uploads

## Problem

`tenfold_real_scale.toml` has 20,000 clients a round, uploads of 7.8 MB on 10 Mbit/s links, T = 160 s, and twelve aggregators with 3 cores, 12 GB of
memory and 24 GB of free disk. The links offer 30 GB/s and the aggregators take about 2.4 GB/s. The first run on separate machines collapsed:

- Round 1 counted 18,366 of 22,347 updates, after the whole grace. Aggregators were at 70% CPU, with 145,000-185,000 pages of TCP memory (the kernel's pressure
  starts at 190,633 and ends at 142,974), and 9,000-15,000 connections each for about 2,500 uploads. Their requests to an idle coordinator timed out, as did check-ins.
- In round 2 the leader evicted five live aggregators within a minute, because probes between them failed. That discarded their updates.
- The other seven filled their disks: the spool's limit was 256 GiB whatever the disk had.

A slice with two such aggregators and 3,333 clients a round shows all three in its first round.

## Admission

A large upload starts with a `GET`, which the aggregator holds until one of 256 slots is free. A waiting client costs one idle connection and a request
every half stall timeout. Waiting clients count as active uploads, so the grace and the weights see them, and they use up the connection budget, so no client gets a second connection.
The client adds the wait to its measured upload time, which its width and the planner use. It does not count towards a stall, a probe or a move.

| Option | Verdict |
|---|---|
| Defer a `PUT` | Kept for clients that do not ask first. It wastes the first range and usually the connection |
| Poll with `retry_after_seconds` alone | Rejected on paper: 2,000 requests a second, or idle slots |
| A fixed number of slots | Starves a fleet with slow links |
| Slots from throughput / rate of one unloaded upload | Rejected on paper: slow start and the low-water mark distort that rate when a burst begins |
| **Half as many again every 2 s while that changes the throughput; a fifth fewer under overload or without TCP memory** | Chosen. The throughput also shows a full link, which no busy share does |
| Queue downloads too | Not needed: a patch was under 2 MB. Transfers instead divide a budget of socket memory, as send buffers and low-water marks |

## The link verdict

A probe's new connection fails at an aggregator that is full of client traffic. The busy share cannot excuse that: the saturated hosts showed 70%, and a host that is busy with
other work would never lose a broken aggregator. So the leader compares the bytes that each aggregator moved for clients during the probe. One that moved 16 MiB, and a quarter of the
highest, has no slow link. A real cut is therefore judged only when its traffic ebbs, which a blocked round brings about. Evictions that no seal needs stop at a sixth of the aggregators.

## The disk

The spool may take 93% of the disk that was free at the start, less eight blocks. The cache shrinks as the spool grows: a fixed split would have left 15 GB for a round of 17 GB.
A full spool refuses new uploads, which move, and no longer drops one that is between two ranges. If a cohort exceeds all spools, `max_stripes` falls.

Must the spool hold a whole round? A folded update is read again only if the seal leaves it out, as with a duplicate at two aggregators, or if a fold fails. Deleting it early would need a
promise that every later selection includes it, agreed among aggregators and kept through a failover. That would cut the disk to the uploads in progress, 2 GB, and is not built.

## Results

One run each, on virtual machines whose speeds differed threefold: one aggregator took at most 90-170 MB/s, the other up to 380. The changes were measured together.

| Slice | Counted updates per round | Grace of round 1 | Peak TCP memory, pages | Pressure events | Evictions |
|---|---|---|---|---|---|
| Before: 3,333 a round, population 6,000 | 2,478, then stopped with a full disk | 71 s | 188,000 | 18 and 28 | 1 of 2 |
| After | 3,244, 3,818, 3,966 | 13 s | 60,000 | 0 | 0 |
| After, with the full run's population per aggregator (33,333) | 3,148, 3,875, 3,868 | 28 s | 113,000 | 0 | 0 |
| After, 2,000 a round, one aggregator killed for 120 s in round 1's uploads | 2,001, 2,188, 2,347 | 3 s | 93,000 | 0 | 0 |

The second row had rounds of 141 and 158 s, commits of 2 s, `counted_work` 0.948, and 0.074 server CPU seconds per update. Its `effective_ratio` of 1.144 includes the start, over three rounds.
Its faster aggregator reached a weight of 1.35 and a spool of 21 GB. TCP memory was sampled every 10 s.
The third row had rounds of 132 and 163 s, `counted_work` 0.942, a ratio of 1.187, and up to 7,700 sockets. In the fourth the kill cost 0.026 periods, and
`counted_work` was 0.959. No run after the change had a violation.

`lossy_links.toml` kept its result: median round 38.6 s, `counted_work` 0.998, 3.5 upload bits, at a load average of about 60.

## Weak points

- Round 1 has no weights and no measured rates. Clients wait at a slow aggregator while a fast one is idle, and the round takes its grace.
- Clients sent nearly all their stripes (0.621-0.625 bits of 0.625), and no round exceeded the spools. Narrowing, and more than 256 slots for slow links, are covered by tests only.
- The weights ignore the disks, so a fast aggregator runs close to its spool's limit.
- With two aggregators no slice shows the limit on evictions.
