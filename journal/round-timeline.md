# A timeline of each round, for operators and for simulations

**The problem.** The record of a round of 10.8 s explained 0.17 s of it. The table in [where-the-time-goes.md](where-the-time-goes.md) needed three scripts, and two more on several hosts. Those that found the slow leader's host had to be started by hand before the run.

There are now two views. A simulation knows what each client did, so its report is exact. The leader knows only check-ins and deliveries, so `job timeline` partly estimates. The first checks the second.

## The simulation's report

The old scripts looked up each client's records for each round, and sampled each client's state every 0.05 s. The report puts all clients on one axis, at 2^20 s apart, so that one sort serves every lookup, and the time in each state is exact.
A generated history with 20 rounds of 12,000 clients, 210,000 counted updates and 28 nodes took 4.8 CPU seconds, without the reading of its files.

The samples of the servers come from the runner's existing sampler, twice a second: the main thread's `schedstat`, the threads' states, and the host's steal time.
The wait for a core was the useful addition. In the first run, on four shared cores, the leader's loop ran for 21% of the time and waited for a core for another 20%.

Two wrong first versions:

- An upload ended when its client got the receipt. One counted upload then ended 10 s after its round's commit, because the first answer was lost. The seal now bounds it.
- A step without a record lasted until the next one ended, which blamed the encoding for a slow upload. It now gets the median duration.

Not measured: the time that a server spends in sending. The table has its bytes a second and its kernel time.

## What the leader can know

| Phase | Source | Rejected |
|---|---|---|
| Training | Complete plus active uploads, which the aggregators already report | `finished_pace` arrives with the next check-in, up to 25 s later. A new report would cost each client a request a round |
| Upload | The deliveries of each reading | |
| Install | The missing bytes in the first check-in with the version, over the client's rate | The check-in with no missing bytes is up to 25 s late, and a download takes about 6 s |

One run of `hard_fleet` had 12 rounds, 40 of 160 clients a round, and T = 8 s. These are the timeline's times minus the report's, in seconds:

| Rounds 4 to 12 | 50% | 90% | Last |
|---|---|---|---|
| Training | +0.6 to +1.2 | +0.8 to +1.7 | -1.3 to +1.2 |
| Upload | -0.1 to 0.0 | -0.1 to +0.1 | -0.1 to +1.4 |
| Install | -0.1 to 0.0 | -0.5 to +0.2 | -7.1 to +2.0 |

The training's offset is the time until the upload begins, mostly the encoding. In rounds 1 to 3 it reached 10 s, probably because uploads waited behind earlier ones.
The last install is unreliable, because the estimate cannot see a client that goes offline. In rounds of under a second most installs have no report in time, and are missing.

The cause of a late upload is the largest of four parts of its delay against the median: its reported pace, its reported rate, the wait for the norm check, and the rest, a late start.
It is only a rough guide. In those rounds it named the link for 29 of 40 late uploads, where the report had 13 slow and 7 failed uploads among 45, and 18 slow trainings.
In round 1, before any client has finished an upload, it blamed a late start for slow uploads.

## Costs

| Clients | The recorder's CPU seconds for a round of 320 readings | Bytes that a round adds to the history |
|---|---|---|
| 100 | 0.04 | 967 |
| 12,000 | 0.24 | 994 |
| 60,000 | 0.82 | 996 |

A round of the target lasts 160 s, so that is 0.15% of the leader's loop. The bytes are for 90 servers.
Keeping all of them would add about 8 KB a round to a history that every status request returns. So the next commit keeps the two busiest of each role.

## One mechanism for the servers' load

Aggregators could report in their exchanges, followers in their heartbeats, and key holders in their status. That is three messages to extend for each new figure.
Instead every node serves `LoadCounters` at one path, and the leader polls. Counters, unlike averages, let each job take its own interval, and lose nothing if a poll fails.
A new figure is one field there and one in `ServerLoad`. The queue delay comes from a timer's lateness, weighted by time, so that one long stall counts as much as it delays.

## Metrics

`tensorboardX` adds two packages. `mlflow-skinny` adds 120 MB to an environment that has only the first, which is little beside PyTorch.
The test writes to MLflow's file store. No tracking server has been tried.
