# The aggregator grants connections

## Problem

A client probed whether eight connections raise its rate ([parallel-ranges.md](parallel-ranges.md)). At a shared bottleneck they do, at the
others' expense, so every client of a busy aggregator switched, and none ever switched back. Each range of 512 KiB was small enough for the
event loop, which then hashed and spooled every byte while the transfer threads slept. The next round's uploads joined the same queue.

## Reproduction

`python benchmarks/overload.py`: 46 clients send 12 MB each per 24 s to one aggregator that gets a tenth of one core. It needs about
0.14 cores, so a ratio of 1.1 is out of reach; the question is whether overload feeds itself. The quota is emulated with SIGSTOP and SIGCONT.
Competing busy loops were rejected on paper: the scheduler weighs threads, so a design with more threads would get more CPU time.

At a quarter of a core the old code had the symptom (420 connections) but no collapse (1.118, against 1.072 unthrottled).

Each pair ran at the same time, on a machine with a load average of 15 to 55. "New" is commit 364cd10 with only the grants, the choice of
thread and the order of rounds.

| Code | `effective_ratio` | Upload bits | Longest round, s | Peak connections | Aggregator CPU, s |
|---|---|---|---|---|---|
| 364cd10 | 2.53, 2.40, 2.82 | 2.6, 2.6, 2.6 | 94, 84, 96 | 621, 613, 536 | 26.4, 24.6, 26.3 |
| New, load from CPU time only (beside the first) | 1.88 | 2.8 | 89 | 475 | 21.8 |
| **New, with the event loop's backlog** (alone, then beside the other two) | 1.26, 1.52, 1.51 | 3.8, 2.9, 3.1 | 29, 44, 34 | 296, 182, 133 | 16.8, 14.6, 16.2 |

In the second row the grant was nearly always 8, so it shows what the choice of thread and the order of rounds gain without grants.
With the private scheme and all later changes, one run measured 1.51, 3.2 bits, 28 s and 378 connections: clients probe before the load shows.

## What counts as busy

| Signal | Outcome |
|---|---|
| The event loop's CPU time, and the transfer threads' wall time | Missed the overload: the loop was the bottleneck, and under a quota a saturated loop uses 7% of a core while the threads wait for it. Kept for slow disks |
| The share of callbacks that wait over 2 ms | 0.2 when idle under the quota, 0.99 under load. Kept |
| The host's CPU | A wrong guess that it is always relevant. On a host that was busy with other work, `lossy_links.toml` lost its connections, and rounds took 65 and 113 s. It now counts from 64 transferring clients on, where it shows the network's own cost |
| Loss in the server's `TCP_INFO` | Not built: a load balancer hides it, and a full link of the aggregator causes loss too |

No signal shows a full link, so there is also a budget of 512 connections per direction. It is divided equally: first come, first served would
give a few clients eight times the others' share. At full size that leaves two each, which moves 50 MB over a lossy link in 120 s (computed).

## The client

- The grant is a response header, because the check-in goes to another aggregator than the upload. A cache would repeat an old one, so it is ignored there.
- A lower grant takes effect at the next range. The first design then sent the whole rest in one request, so a second of overload would have cost a
  lossy link a round. Now only the next transfer starts again from one connection, as does every ninth.
- A transfer that ends within a stall timeout is not probed. The default upload of 7.8 MB then takes two requests instead of fifteen.

## The oldest round first

A client starts no later update while it sends an earlier one. An overloaded aggregator also answers a later round's upload with `partial` and
`retry_after_seconds`. Not reading the body would have looked like a stall, and a 503 moves the client to an aggregator that is as busy.

## Lossy links

`experiments/lossy_links.sh`, one run at a load average of 20 to 50: median round 39.7 s (goal 42), `counted_work` 1.000, 3.9 upload bits.
