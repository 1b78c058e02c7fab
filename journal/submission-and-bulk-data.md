# Submissions, and the bulk data of a commit

**Problem.** With three sites 120 ms and 1 Gbit/s apart, the submission of the 6 GB model took 168 to 180 s, although a link carries it in 48 s.
A commit's replicated writes took 1.7 to 2.7 s. On a slow machine commits had taken 29 to 131 s, and the suspect was the bulk data on the leader's event loop.

All figures are from four cores of a 32-core virtual machine whose load average was 18 to 100. The cores also ran the delay between the sites. Unless a row lists several, each is one run.

## A submission

It had three steps in series: 55 s of upload, 18 s of checks, and the replication. The checks hashed the model twice, once to verify it and once for the grid.

| Change | Reason |
|---|---|
| The leader prefetches each staged blob of a checked model | The replication overlaps the upload. It starts only if all checked models fit the disks together, because two halves of models could otherwise cause two refusals |
| The grid is chosen from two numbers per tensor, which are sampled when a block arrives, and cached by its digest | They depend on no setting of the job |
| A file of 1 MiB or more is not hashed again while its size, inode and modification time are unchanged | The scrubber has the same rule, and every reader still verifies what it uses |
| Four uploads at once, and one after an interruption | One connection carries 35 MB/s at 120 ms. Not measured: the benchmark's operator has no delay |
| A follower prefetches two blobs at once, in the request's order | One uses the link during the other's fsync |

`python -m benchmarks.submission --blocks 6`, which is 1.2 GB. The changes were not timed apart.

| | New model | Held model | Load average |
|---|---|---|---|
| Before | 33.2 s | 5.4 s | About 60 |
| One download at a time | 24.1 s | 2.4 s | About 60 |
| Two, each with twelve ranges in flight | 46.9, 28.9, 25.5 s | 4.2, 2.8, 2.2 s | 72, 40, 33 |
| Two, which share twelve ranges | 22.7 s | 4.4 s | 82 |

In the last run a follower stored its first block after 11.3 s, and one more every 2.0 s. That would be about 70 s for 30 blocks, which were not measured.

**The wrong guess was that two downloads can only help.** Their 48 MB in flight overflowed the link's queue. BBR left its start-up with about 2 MB/s on a fifth of the connections,
and a commit's transfers are too short to raise that estimate. A trace showed the same connections taking 1.0 to 1.6 s per range a minute later, and the others 0.2 s.
Downloads from one peer now share twelve ranges.

| Three replicas, as in `benchmarks.replication.sites` | Two blobs of 128 MB | The ten writes of 14 MB that follow |
|---|---|---|
| Twelve ranges per blob, two runs beside a simulation | 5.5, 5.9 s | 0.40 to 0.65 s |
| Twelve per peer, three runs | 4.2, 4.2, 4.2 s | 0.38 to 0.49 s |

## The commit's round trips

| Change | Reason |
|---|---|
| Beside another job, a round's blobs are prefetched from 32 MiB in all, not from 4 MiB each | The prefetch of a 12.5 MB master, and then the download of its patch, took two round trips more than one write of both. Such a write holds the lock for 0.4 s |
| Sums and masks travel in ranges of 2 MiB, not 4 | One connection has at most 4 MiB in flight, and the target's three ranges used only three aggregators of a site |
| A blob above 128 KiB is not attached to a record if a download follows anyway | 334 kB on a connection that had carried only heartbeats added up to 0.7 s before the download began |

`experiments/commit-pipeline/two_distant_jobs.toml` has the target's sums and master, 12.5 MB each, but few clients. Medians of the main job's rounds 3 to 7, in seconds:

| | Commit | Reduce | Store sums | Unmask | Store and replicate |
|---|---|---|---|---|---|
| Before, with twelve ranges per blob | 4.0 | 0.37 | 1.48 | 0.29 | 1.22 |
| The first two changes | 3.7 | 0.46 | 1.32 | 0.24 | 1.20 |
| All changes, with twelve ranges per peer; the key holders led at the same site | 2.6 | 1.39 | 0.46 | 0.04 | 0.42 |
| The same, but with reduces of 4 MiB, and the key holders at another site | 3.4 | 1.50 | 0.82 | 0.23 | 0.44 |

The first two rows had the slow connections described above, and a load average of about 25. The last two had 5 to 30, and later changes to the release.

**The reduce takes either 0.3 to 0.4 s, or 1.4 to 1.6 s,** which is the time of a new connection. In the last two runs the same three of those five rounds were slow, so the size of a range is not the cause.
With 18 clients the set of aggregators that hold an update may change, and with it the tree; that was not isolated. The other rounds took 1.6 to 2.2 s with ranges of 2 MiB.

A leader's first commit takes 3 to 8 s, on cold connections.

## Where the interpreter lock goes

`benchmarks.leader_load` with 200 MB blocks, 8,500 clients and 12 aggregators, on loopback, with the leader on one core. Its loop was 30% busy, and a commit of 6,600 updates took 1.3 to 2.1 s.
`py-spy --gil` sampled three commits every 20 ms.

| Holder of the lock | Milliseconds per commit |
|---|---|
| The loop: the next cohort, the summary and the record | 170 |
| The loop: the selection and its list of contributors | 110 |
| The loop: Python frames that receive sums and masks, or drive the build | About 20 |
| All threads: reading, building, hashing, writing and serving blobs | About 190 |

**The lock goes to work per update, not to bulk data.** The reduce and the unmasking together took 0.14 to 0.28 s of wall time, with their TLS.
The slow commits had a loop that scans of all clients had saturated, and [those scans are gone](leader-load.md).
With three busy processes on the leader's core, two commits took 3.2 and 3.4 s, without an election. Of that, 1.5 s were the build, which needs the core and would get no more of it in a process.

So the selection moved to a thread, and ranks only the updates that share a client or a credential. In CPU time, three runs each:

| Updates | Before | After |
|---|---|---|
| 7,000 | 42 to 57 ms | 5 to 6 ms |
| 26,000 | 250 to 257 ms | 30 to 36 ms |

Both versions selected the same updates from 3,000 random sets of replies with duplicates.

## Not built

- **A process for the reduce, the unmasking and the build.** It would relieve the loop of about 20 ms per commit at the target's size. It needs the node's token and revocations for its own connections,
  or the sums in shared memory. Dense jobs have twenty times the sums, and were not profiled.
- **Replicating the sums while they are reduced.** A blob has no digest until its last byte, so each range would be a blob of the record.
- **Repeating a slow range on another connection,** which would also close a connection with a low rate estimate.
