# Election, with and without etcd

## Problem

Losing one server may delay a round by 4 s, of which the election should take under 3 s. A fault hits a
coordinator together with its etcd member. A new etcd leader renews all leases, so waiting for the lease
can cost a raft election and then a full lease. A shorter lease expires under load. The members must also
heal without an operator, even after etcd has lost its quorum.

## Who detects the failure

Time until the next commit with three replica processes on loopback: median and range of six faults each, on a
busy machine (load average 30 to 35 on 32 cores). etcd ran with a 100 ms heartbeat, a 500 ms election timeout
and a 3 s lease. In commit 41b05ef, `journal/experiments/replication/election_variants.py` runs the first and the last row.

| Design | SIGKILL | SIGSTOP | SIGTERM | Start of all processes |
|---|---|---|---|---|
| Wait until the lease expires | 2.7 s (2.6-4.6) | 3.4 s (2.6-4.7) | 0.12 s | 1.1 s |
| **Heartbeats detect; the candidate replaces the lease** | 0.57 s (0.46-0.71) | 1.6 s (1.57-1.67) | 0.09 s | 1.2 s |
| Heartbeats detect; no etcd | 0.50 s (0.34-0.69) | 1.6 s (1.53-1.76) | 0.16 s | 0.77 s |

The 4.6 s cases fit a raft election followed by a full lease. Replacing the lease makes it irrelevant where
etcd's own leader is, so nothing moves it. A killed leader is quicker than a paused one because one probe
finds its port closed.

The last row shows that etcd gains no time at three replicas. It stays as the arbiter between candidates,
where the fallback has only a fixed stagger, and because operators can bring their own. It costs 2% of a
core and 34 MB per coordinator. It is no longer a dependency: a candidate waits 0.8 s for it and a leader not at all.

## Load

Timeouts count ticks of the local event loop, so a follower that was starved does not blame the leader. With
three replicas, their members and four busy loops on two cores, six commits of 450 MB and one of 6 GB
needed no second epoch. Members run with `--unsafe-no-fsync` (in 3.4 through etcd pull request 11977, though
its `--help` omits it), so they never queue behind the fsync of a blob.

## Repairing members

Remove, add as learner and promote needs a quorum, so a second mechanism would still be necessary. It was
not built. Instead, any start or failure of a member raises a generation number, which coordinators push to
each other and use as the cluster token of a new, empty etcd cluster. One path covers wiped, old, corrupt
and full disks, replaced machines and a lost quorum. The price is that one restart restarts all members. The
leader does not notice, and an election in that moment waits at most 0.8 s.

## Removing etcd

The sections above describe the design up to release 0.4.0. **41b05ef is the last released commit with etcd**, and its removal is 18ec8a5.
Keeping it as an arbiter was a mistake. The key holders always ran without it. It cost 347 lines, two ports, a child process, 160 MiB of disk and
[half of the bytes on a saturated link](bugs/new-saturated-links-rotate-leaders.md). Worst, a machine without the package got a single coordinator by default.

`python -m benchmarks.replication failover restart` on three cores, one run of each commit: median and range of six faults, until the next commit.
Tests shared the cores during the last two columns of the first row.

| | SIGKILL | SIGSTOP | SIGTERM | Start of all processes |
|---|---|---|---|---|
| With etcd | 0.54 s (0.42-0.85) | 1.61 s (1.54-1.66) | 0.18 s (0.13-1.03) | 1.68 s (1.13-1.96) |
| Without | 0.61 s (0.54-0.73) | 1.67 s (1.63-1.76) | 0.11 s (0.07-0.16) | 0.75 s (0.68-0.82) |

The ranges after SIGKILL and SIGSTOP overlap. The medians' 0.06 s fit the second candidate's turn of 0.1 s.
Coordinators on one host keep their default ports, three apart, so that a cluster which is created again fits its firewall rules and scrape targets.

## The resulting timeouts

| Event | Reaction |
|---|---|
| The leader shuts down or resigns | It tells the followers, which campaign at once. It abstains for 1 s. |
| No heartbeat (sent every 0.2 s) for 0.4 s | Followers probe the leader, and give it up if its process is gone. |
| No heartbeat for 1.5 s, or if longer, a sixth of a round or 0.5 ms per invited client, up to 5 s | Followers give the leader up. |
| A majority has no leader | Candidates start an epoch in the order of `coordinators`, 0.1 s apart. |
| The leader sees a higher epoch, cannot write, or hears from no majority for 3 s | Its epoch ends. |
| A write to the leader's disk hangs for 2 s, or if longer, four of those timeouts | It resigns, if the followers form a majority with working disks. Every replica probes its disk twice a second. |
| For 1 s, too few followers can send the leader a request or download from it | It resigns. Each follower sends one request a second. |
| [Links](../src/fedlap/aggregator/README.md#failed-and-slow-links) to the leader fail, unlike a follower's | It resigns. |
| A coordinator resigned for one of these causes in the last 5 minutes | It campaigns 1 s after the others, and `cluster status` shows the cause. |

These timeouts count timer ticks, so they stretch when the counting process is starved of CPU.
