# What the leader does when aggregators are saturated

## Problem

The [first full-size run](full-size.md) measured 1.248. Uploads took 65-75 s on links that need 43 s, and the
leader answered the lost steps with more phones and kept 1,200 others catching up.

## Can other machines help?

Plain sockets at 1.2 MB/s each, without fedlap, for 8 s each. Every byte between two of these virtual machines
crosses a user-space tunnel and the hypervisor's agent.

| Server | Direction | Offered | Moved | Cores busy |
|---|---|---|---|---|
| 2 cores | in, 24 kB segments | 220 MB/s | 220 MB/s | 1.23 |
| 2 cores | in, 59 kB segments | 220 MB/s | 220 MB/s | 1.13 |
| 2 cores | out | 220 MB/s | 222 MB/s | 0.88-1.00 |
| 8 cores | in | 660 MB/s | 540 MB/s | 1.6-1.8 |
| 8 cores | out | 660 MB/s | 620-660 MB/s | 1.7 |

One of 12 aggregators receives 220 MB/s at the peak, so the tunnel leaves it 0.8 of its 2 cores. Four 8-core
machines would pool the cores, but one tunnel stops below their 660 MB/s, and their disks do not hold three spools.
Larger segments from the relays would save 5% of a machine, and flatter the servers; not done. So the software has to cope.

## Options

| Option | Outcome |
|---|---|
| Aggregators pause catch-up while a round's transfers run | Rejected on paper. A phone needs 36 s of every round just to keep up, and about 35 s are idle, so it would never catch up |
| Send catch-up from threads with a low scheduling priority | Rejected on paper: such a thread holds the interpreter lock while it is descheduled |
| Stagger the phones' training | On paper 15 s more slack, for a second schedule on every client. Not built |
| Limit the phones that catch up by the slack alone | Rejected: fleets with slow links would lose coverage and gain nothing |
| The same, if the aggregators' hosts are also busy | Chosen |
| Weigh aggregators by when their updates arrive | Rejected on paper: phones plan backwards from the deadline, which hides a slow aggregator |
| Weigh them by the rates that clients report | Rejected on paper: those are medians of four rounds, too late for a feedback loop |
| Weigh them by mean upload time, from Little's law | Chosen. The leader already polls the uploads in progress and the arrivals, so the upload path is unchanged |
| Size a saturated cohort by counted updates, not steps | Written and replaced: an uneven fleet on a busy machine would lose the over-selection that it needs. Steps are now compared with the round's upper quartile |
| Seal at 95% of the cohort | Chosen for saturated aggregators only. Half of the 5% that reconnect start again elsewhere, so 99% means waiting for a second upload. Elsewhere it would cut off slow links |

Three smaller changes: invitations start with round 1, when catching up is free; none is made that cannot end in
a cohort; and phones that still catch up are released with the last cohort.

## Result

A quarter of full size in phones, aggregators and block size, with T = 40 s, loads each aggregator alike.
One run, with the leader killed in a commit: `effective_ratio` 1.046, `counted_work` 0.998, coverage 0.28.

| Round | Median upload at the three aggregators (the link needs 10.8 s) | Their clients |
|---|---|---|
| 1 | 24, 19, 22 s | 171, 164, 195 |
| 3 | 19, 13, 12 s | 157, 159, 209 |
| 5 | 13, 15, 14 s | 144, 189, 191 |
| 10 | 14, 22, 18 s | 156, 188, 182 |
| 15 | 14, 14, 13 s | 161, 178, 191 |

Hosts were 81-96% busy during uploads. Saturation was above 0 in the first three rounds only. Downloads ran at the
link's rate in every round but the failover's. A wrong guess: that a machine has a speed. The slowest of the three changed five times in
ten minutes, so the weights follow a moving target and level only part of the difference.

The changes were measured together, and the old code did not run at this size. [full-size.md](full-size.md) has the full-size result.

## A false positive

The first version counted hosts as busy from 60%, at any cohort size. `realistic.toml` has slow uplinks and about 25 uploads per
aggregator. With six simulations on one machine, the leader saw saturation in 731 of 900 rounds, so it stopped waiting for slow
phones, and the links' noise drove the weights to 0.7-1.5. Seeds 12, 1 and 2:

| Version | Machine | `effective_ratio` | `slow_link_share` |
|---|---|---|---|
| First version | Shared by six simulations | 1.092, 1.127, 1.091 | 0.211, 0.167, 0.173 |
| First version | 8 idle cores | 1.062, 1.069, 1.062 | 0.218, 0.174, 0.169 |
| Before this design | 8 idle cores | 1.057, 1.082, 1.072 | 0.213, 0.169, 0.168 |
| Busy from 75%, and at least 64 uploads per aggregator | 8 idle cores | 1.044, 1.074, 1.063 | 0.226, 0.177, 0.174 |

On idle machines the versions differ only by noise, and the fixed one did not run on the shared machine. The full-size run had the first
version; its hosts were 85-92% busy, so the transfer time decided its saturation under either threshold.
