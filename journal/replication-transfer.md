# Moving large blobs between replicas

A full-size version is about 450 MB (master copy and patch), and a submitted model is 6 GB. All figures are
from three processes on loopback on a busy machine (load average 25 to 68 on 32 cores).

## No timeout may end progress

Followers pull. A request of the leader times out after 3 s, but the download is a separate task that the
retry joins. It resumes with `Range` after 5 s without bytes, and fails only when an attempt gains nothing.
Downloads are keyed by digest and source: with the digest alone, a download from a paused leader would
hold up the same blob from its successor.

## Throughput

450 MB commit in 1.5 to 1.9 s, and 6 GB in 22 s. `dd` wrote and fsynced 450 MiB in 0.23 s, so the disk is not
the limit. The follower's event loop spends 0.7 to 0.8 CPU seconds on receiving over TLS, and alternates with
a worker thread that hashes and writes. The leader's event loop spends under 0.1 s.

| Guess | Result |
|---|---|
| The two followers compete for the leader, so serve one first | With one follower stopped: 1.3 to 1.5 s against 1.5 to 1.6 s. Not built. |
| A 1 MiB read buffer lets receiving overlap with hashing | Three alternating runs of three commits: 1.75 to 2.03 s with it, 1.70 to 1.86 s without. Removed. |

Two ideas remain untried: receiving on a blocking socket in a thread, and streaming the master copy to the
followers while the reduce still produces it.

## A submission must not stall the running job

There is one write at a time, so the 22 s of a 6 GB submission would have delayed every round's commit.
`Leadership.prefetch_blobs` copies the model to a majority first, one blob at a time, which leaves download
slots for the commits in between.
