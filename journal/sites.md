# Sites

**Problem.** Nothing knew where a node was. At three sites, two thirds of the uploads went to another one, every aggregator sent its sums across and fetched every patch from the
leader, and a commit at 150 ms took about 10 s instead of 1.

## The emulation

Not every kernel has netem. The router's policy rules send packets for another site to TUN devices, and one process writes them back after half the round trip. GSO
packets pass whole. Each ordered pair of sites has its own device, whose `tbf` queue shapes and counts the servers' bytes. A phone's site is the first byte of its address,
so the rules do not grow with the fleet.

## What each change gained

Three sites, 100 ms, 200 Mbit/s, six aggregators, 36 phones a round, blocks of 4M parameters at 4 bits, on three cores. Medians of one run each, of 6 or 10 rounds.

| | Commit | Reduce | Store sums | Unmask | Replicate | MB between sites per round |
|---|---|---|---|---|---|---|
| Labels only | 6.2 s | 2.03 | 1.05 | 0.91 | 1.14 | 50 |
| One sum and one patch per site, and phones at their own site | 5.4 s | 0.86 | 1.06 | 0.83 | 1.09 | 25 |
| BBR between distant nodes | 3.3 s | 0.28 | 0.55 | 0.55 | 0.55 | 30 |

With 200 MB blocks at 150 ms and 1 Gbit/s, 18 phones and default settings (updates of 3.9 MB), the median commit then took 5.1 s, and 4.4 s with separate connections
for blobs and mask sums. The three replicated writes, of five round trips each, were still 2.4 s of that. The first commit of a leader has cold connections, and took 7 to 8 s.

**The wrong guess was that bytes matter.** Halving them saved 0.8 s. The time was TCP's slow start: Linux closes the window of a connection that has been idle for one
retransmission timeout, so each of five transfers took seven to eleven round trips. `tcp_slow_start_after_idle` needs root, but BBR is a socket option and keeps its rate estimate. A node sets it on a
connection from or to another node whose round trip is at least 10 ms. Unmasking then still alternated between 0.3 and 1.3 s, because aiohttp's pool hands out connections in
turn, and most had carried only status requests. Nodes also keep idle connections for 230 s instead of 60, which is longer than a real round; these runs were too short to measure that.

## Decisions

- **The reduce is a tree.** The root is an aggregator at the leader's site. It asks its own site's holders directly, and one holder of each other site, which adds its neighbours. The
  root names those neighbours, and each sum still carries its sender's token, so a leader cannot count one part twice to pass `min_updates`.
- **A patch comes from the site's coordinator,** which replication serves anyway. A version is announced once a majority has it, so the aggregator waits up to 2 s for its coordinator, and
  after a failure avoids it for 30 s. Fetching from a neighbouring aggregator would cover sites without a coordinator; it is not built.
- **A phone measures.** At each invitation it sends one request to each site, on new connections, and takes the first to answer. The others are cancelled, usually before their TLS handshake. The next
  choices are not ordered by distance, so a lost site's phones spread over all others. At first a phone moved its check-ins there only once. It did so just after an announcement, which its own
  site did not have yet, so in 6 of 12 seeds one stayed remote. It now retries at doubling intervals.
- **Distance is a floor on the stall timeout:** 20 times the shortest exchange with the farthest site. Seals, probes and exchanges all derive their limits from that timeout. Comparing only
  links between the same two sites would never evict a site whose whole link is too slow. A probe sends one sum's share between two sites, however many aggregators they have.
- **A small plain job ignores sites,** because its weights must predict each client's aggregator (routing in 5ec8c67f).

## Faults

`three_sites.toml` with blocks of 0.5M parameters instead of 4M, on three cores, one run, after replicated writes were cut to one round trip:

| Figure | Measured | Goal |
|---|---|---|
| Longest delay by a fault | 0.57 periods; the partition 0.44, the lost site 0.05 | 0.75 |
| Median commit | 2.2 s | 3.0 s |
| `counted_work` | 0.87 | 0.95 |
| `effective_ratio` | 1.23 | 1.10 |

The time ratio was 1.07, so the miss is mostly counted work. The four worst rounds counted 120 to 179 of 200 updates; the rest is not explained, and there is no valid run of this fleet at one site.
The commit with 200 MB blocks at 150 ms then took 3.2 s, and 8.6 s in a leader's first round.

In an earlier run with a smaller fleet, the partition cost 1.5 periods. The cut-off aggregators still answered their phones, and held each check-in for 12 s although a new leader existed after 4.5 s. With
several sites they now refuse after one stall timeout without a leader. That change was not measured alone.

## Not done

- Bytes between sites still grow with the aggregators: 21 MB a round with three and 29 MB with nine, in the first table's scenario on busy cores. Sums and patches cross once, so
  exchanges, polls of the key holders and probes are the likely cause; they were not counted separately.
- A connection is cold after either end restarts, which adds about 0.7 s per transfer at 100 ms.
- The key holders' leader may be at another site than the coordinators', which costs a commit two to four round trips.
- Weights balance aggregators only within a site. A site with too many phones sheds them only through failures and slow transfers.

## A site with very slow links

The deterministic simulation limits the links of the leader's site to 1.5 kB/s at a seal, with rounds of 16 s and a stall timeout of 4 s. The next version took 43 s, and two rounds counted 8 of 12 updates.
Each row adds one change, on the same seed:

| Cause | Change | Seconds between the versions |
|---|---|---|
| The new leader took the slow exchanges for distance, which raised every timeout to 10 s | An exchange of over 0.5 s is no measure of distance | 34.6, with all updates |
| The probe began only after a slow seal request, and awaited replies over the failed links | A slow exchange starts it with the seal. It ends when the leader's link to such an aggregator has failed | 34.9; other seeds gained 2.7 |
| The failed seal's unfreeze waited for an evicted aggregator | It ends with the eviction | 32.3 |
| The leader's small sample could pass by chance | The failed links of most aggregators suffice too | 30.2 |

Five other seeds took 29.5 to 31.8 s. The probe [now overlaps](bugs/r6-K49-slow-site-round.md) with the slow aggregators' first answers, which saves about 4 s.
A shorter timeout for the first exchange would too, but a busy aggregator needs that time at a takeover.

## A site that lacks an aggregator

In 300 rounds of `shared_fleet.toml`, the rolling restart with one site down delayed a round by 1.7 periods, of which 10.8 s were its reduce. While one of the four aggregators restarted, its neighbour got half of all uploads
instead of a third, because clients stayed at their site. Its uploads took two to three times as long, and it missed an exchange.

The leader now announces the share of each site's aggregators that take uploads, and the remaining share of its clients ignore sites. With equal sites, that loads all aggregators equally.
Removing the labels meanwhile would need no new field, but every client would measure the sites again after each restart. The run was not repeated at that size. Three event loops with the load of four, at up to 89% each, remain overloaded.

**A wrong guess.** A returned site got no uploads at the real size, and I suspected that clients keep their first choice. They measure again whenever the set of sites changes, and in `shared_fleet.toml` the returned site had its third a round later.
The cause was in the emulation on separate hosts.
