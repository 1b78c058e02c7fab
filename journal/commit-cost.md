# The cost of committing a 200 MB block

## Problem

A machine of the [full-size run](full-size.md) moves about 170 MB/s, in and out together. At that rate the
bytes of one commit take most of the 8-12 s that the undisturbed rounds measured:

| Step | Limiting machine | Bytes | Computed time |
|---|---|---|---|
| Reduce | Each aggregator | 2 x 367 MB of sums, 33 MB of the mean | 4.5 s |
| Replication | The leader | 2 x 450 MB | 5.3 s |

All measurements below are from one 32-core AMD EPYC virtual machine at a load average of 6 to 22. Each
variant differs from the old code by one change. None was measured by itself on separate machines.

## Kept

### Large blobs go to a majority first

Both followers downloaded at once, although a commit needs one. The leader now defers the other until the
commit. [replication-transfer.md](replication-transfer.md) rejected this on unshaped loopback, which was
the wrong test: there the follower's CPU is the limit, not the leader's link.

`experiments/commit-cost/shaped_commit.py 1360`, three alternating runs of two commits of 450 MB:

| | Commit | All three replicas have it |
|---|---|---|
| Before | 5.53-5.57 s | 5.53-5.57 s |
| After | **2.75-2.80 s** | 5.52-5.64 s |

The roofline for one copy is 2.65 s. The costs:

- Without a limit on the link the commit gains nothing, and the third copy comes later: after 2.7-3.7 s
  instead of 1.6-2.4 s (three alternating runs, with the next change included).
- If the chosen follower answers heartbeats but cannot store the blobs, one commit waits up to 1 s per 80 MB
  longer. The other follower is then preferred.
- The second copy shares the leader's link with the aggregators' downloads of the patch.

### Writeback starts while a blob is written

`sync_file_range` is called every 8 MiB. The fsync and its order are unchanged. The same script without
shaping, three alternating runs of two commits:

| Before | After |
|---|---|
| 1.63, 1.86, 1.71, 1.60, 1.69, 1.56 s | 1.38, 1.55, 1.35, 1.57, 1.36, 1.50 s |

The median gains 0.2 s at the follower. A later comparison of all changes together did not show it (1.36-1.88 s
before, 1.28-2.26 s after). The leader's own fsync is outside this interval, and a slower disk was not measured.

### Partial sums are packed per group

A tile of 2^17 sums had one shift and a width of 32 or 64 bits. Now each group of 128 has its own shift and
width. Sums of 183 four-bit updates with weights from 1 to 160, three alternating runs:

| Updates | Bits per sum, before | After | CPU seconds to encode and add 100M sums, before | After |
|---|---|---|---|---|
| One scale, as in the synthetic fleet | 32 | **25.4** | 0.16-0.17 | 0.28-0.34 |
| Log-normal scales per row (sigma 1) and client (0.5) | 64 | **27.0** | 0.13-0.16 | 0.27-0.39 |

The kernels cost about 0.15 s more per aggregator and round, before the saving in TLS. They save 150 MB of
its traffic, or 850 MB with uneven scales: 0.9 s or 5 s at 170 MB/s (computed). The synthetic fleet hid the
second row. Sums of real updates were not measured.

## Not kept

Both are patches in `experiments/commit-cost/`.

| Idea | Before | After |
|---|---|---|
| `overlap-source-read`: start the reduce while the master copy is read. The leader's commit time, median of rounds 2-4 of `large_blocks` with 9 phones and 4 aggregators | 3.45, 3.14, 4.70 s | 3.97, 3.01, 3.25 s |
| `flush-last-batch` (in commit 5ec8c67f): fold incomplete batches before the seal. `data_path --download-ratio 0`, seal time | 3.06, 3.57, 3.19 s | 3.25, 3.13, 3.15 s |
| The same: CPU seconds of the seal | 2.45, 2.63, 2.64 | 2.14, 2.19, 2.16 |
| The same: CPU seconds per update | 0.460, 0.359, 0.368 | 0.479, 0.362, 0.382 |

The runs of the second idea were simultaneous pairs on separate cores. It moves CPU time out of the seal but
raises the total. Both ideas avoid waiting for the disk, and here everything was in the page cache.

## Where the CPU time goes

**Aggregators.** In a first round of `data_path`, 37% of the samples were the kernel allocating pages,
nearly all for the spool's page cache. libcrypto had 20%, the interpreter 10%, and validation and fold together 4%.
That round took 0.56 s per update, and the next one 0.41 s. The likely cause is that the hypervisor maps a guest's
page at its first use. Reusing the sum's memory looked like the largest gain in a first profile, for the same
reason. It was a wrong guess: on recently used pages, clearing 800 MB takes 0.13 s.

**Coordinators between commits.** 45 s of `wide` with 5,000 phones, 500 a round and T = 60 s:

| Process | Share of a core |
|---|---|
| Leader | 6.0% |
| Each follower | 1.8% |
| Each etcd member | 2.3-2.9% |

No function of fedlap stands out, and the scrubber hashes no blob that its own process wrote. etcd is the largest
part, about 13 s per round of 160 s. A longer raft heartbeat might lower that, but would slow the failover.

## Not tried

- Streaming the master copy to a follower during the reduce. The mean arrives over the same link, which limits
  the gain to about 1 s (computed).
- Evicting folded parts of the spool, so that their pages are reused. Unselected uploads would then be
  subtracted from the disk during the seal.
- Letting aggregators and the deferred follower download from the first follower.
