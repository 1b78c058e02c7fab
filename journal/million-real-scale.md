# The target at its real size

**Question.** Do 36 server cores in three sites carry 10,500 updates a round of 200 MB blocks, also with one site gone?

One machine cannot answer it. `shared_fleet.toml` has a fifth of the cohorts and a hundredth of the block size, and already fills 32 cores. The real size moves about 120 GB a round,
and its servers alone have more cores than that machine. The last release's three failures at this size had [appeared in no smaller scenario](release-runs.md#what-only-the-real-size-showed).

So a first run is cut to 8 rounds, with every job and both faults, to find such failures before the whole one. Its machines are the least that hold the question: the 36 server cores, 48 for the phones, and a collector.

## Set-up

Three hosts with a coordinator and a key holder, and six aggregators, had 4 cores and 22 GB of usable disk each, with 120 ms and 1 Gbit/s between the sites. Six fleet hosts had 8 cores.
All were AMD EPYC virtual machines whose network tunnels use the same cores, with a limit of 20,000 open files. The site died in round 4 for 560 s, and the rolling restart began in round 6.

## The first attempt, stopped in round 4

| Symptom | Cause | Fix |
|---|---|---|
| Each fleet host logged 200 failed connections a second | On separate hosts, no phone could reach another site. After their delay its packets found no route to the relay, which is a local address, and were delayed again until their TTL ended. Runs in namespaces had passed, since phones fell back to their own site | Delayed packets also use the local table |
| The leader's loop was 100% busy, and `job status` timed out | Half of it classified every invited client for each status request | The summary is [reused](funnel.md) for a few seconds |
| Building a version took 12 to 22 s | Its thread starved for the interpreter lock beside that loop | 0.4 to 3.2 s once the loop had slack. A shorter switch interval followed |

## The second, at f2216e7b

It finished with no violation, and **missed its goals**. Eight rounds weigh the start and both faults far more than twenty would.

| | Measured | Goal |
|---|---|---|
| `effective_ratio` | 1.293 = 1.091 / 0.844 | 1.06 |
| `max_other_job_ratio` | 1.53 | 1.10 |
| `max_fault_delay_periods`: the site; the rolling restart | 0.13; 0.25 | 0.15 |
| `server_cpu_seconds_per_update` | 0.116 | 0.04 |
| `commit_seconds.p50`; in the two rounds after the first and before a fault | 14.1 s; 8.0 s | 5 s |
| `upload_bytes_per_update` | 5.7 MB, but with too few stripes | 12 MB |
| `slow_link_share` | 0.238 | 0.22 |
| Cores in use: aggregators, coordinators, key holders | 4.3, 1.1, 0.7 | 36 |
| Peak RSS of each | 1.48, 1.09, 0.68 GB | |

| Round | Seconds | Counted of assigned | Late | Unmasked stripes |
|---|---|---|---|---|
| 1 | 228 | 5,579 of 7,294 | 854 | 75% |
| 2 | 134 | 5,890 of 8,241 | 139 | 62% |
| 3 | 153 | 7,192 of 8,340 | 45 | 50% |
| 4: the site is lost | 172 | 4,667 of 8,450 | 2,426 | 62% |
| 5 | 147 | 4,847 of 8,450 | 2,091 | 38% |
| 6: the rolling restart | 191 | 6,714 of 8,450 | 574 | 38% |
| 7 | 181 | 6,116 of 8,450 | 1,041 | |
| 8 | 173 | 6,449 of 8,450 | 631 | |

So the cores suffice: the servers used a sixth of them. The limits were elsewhere.

- **The spool.** Each job claimed two rounds of the whole cluster, so three jobs got equal thirds, and the leader cut the main job's stripes. Quotas now follow each job's need.
  By calculation an aggregator needs 45 GB to refuse no early upload, and 27 GB for all stripes after a site's loss. These had 22.
- **One event loop per aggregator.** With three aggregators left for 19,000 connected phones, a `/healthz` took 0.6 to over 6 s. The listener started at most 16 handshakes per iteration,
  so 8,000 sockets whose peers had given up filled the connection limit, and 12,000 clients counted as absent. `/metrics` took 22% of one aggregator's samples, because it listed 17,000 open files for each poll of the restart. It now does so in a thread,
  and the listener gives each backlog a share of the time. With 200 ms per iteration, `experiments/aggregator/slow_loop.py` served 354 of 5,000 clients before that, and 3,650 after.
- **The lost site's updates.** A third of rounds 4 and 5 came late, although the median upload had over 80 s of slack. The cause is not established. The other four aggregators held 6.5 to 6.9 GB each, near that job's quota of 7.3.
- **The returned site** held no update in round 8, probably because a client keeps the site that it chose at its invitation.
- **The start.** Round 1 had only 7,294 members. The first plan took the median training time for 139 s instead of 160, and round 2 then had 692 idle members.

Importing and replicating the 6 GB model took 5 minutes before round 1. [The whole run](target-runs.md) has these fixes, and found that in this one phones could still not send data to another site.
