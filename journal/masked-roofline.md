# The roofline of a masked update

The goal is 0.30 server CPU seconds per full-size update, key holders included, and a commit of 12 s.

**Every figure comes from a busy machine**: 32 virtual AMD EPYC cores at a load average of 20 to 130, where a
core's rate varies by about 2x. Variants therefore ran side by side on the same updates.

The commands are those of commit 364cd10. `experiments/aggregator/data_path.py` now runs the variants in one simulation.

## Roofline

One update has 25M 16-bit words (50 MB), and its client downloads about 20 MB.

| Node | Step | CPU ms | Source |
|---|---|---|---|
| Aggregator | SHA-256 | 33-43 | 512 KiB pieces, load 21 |
| | AES-GCM and socket copies, 70 MB | 50 | The rates of [aggregator-ingest.md](aggregator-ingest.md) |
| | Spool write into cached pages | 3-4 | Below |
| | Fold from the mapped spool | 6-9 | Below |
| Key holder | AES-CTR | 10 | `cryptography`, 256 KiB pieces |
| | Add the mask | 2-4 | Kernel alone, in the cache |
| Total | | **about 0.11 s** | |

The costs of a round (noise, reduce, commit, replication, heartbeats) come on top, and matter at 200 updates a round.

## What each change gains by itself

| Change | Before | After | Measured as |
|---|---|---|---|
| Reuse spool files | 62-103 ms, and 4 ms to delete | 3-4 ms | 40 files of 50 MB alone, load 21 |
| | 246, 251 ms | 239, 229 ms | The whole aggregator, rounds 2 and 3 of the run below |
| Constant widths in the fold kernel, 12 bits x 5 stripes | 20.3 ms | 3.4 ms | Kernel alone; 16 bits: 4.9 to 2.0 ms |
| Only the leading key holder sums masks | 3 x 13-17 ms, and 3 x the noise | 1 x | Computed from the rates above |
| Hints, full size | 2,000 x 15 ms after the deadline | Before it | Computed: 15 s on two cores |
| Hints, blocks of 100,000 parameters | 0.73 ms after the deadline | 0.023 ms | The key holders' leader alone, 2,000 updates. At 20,000 a round that is 14 s against 0.5 s |
| Receive buffers of 1 MiB, woken at 7/8 of that, instead of 512 KiB for both | 289, 258, 253 ms | 228, 217, 218 ms | The whole aggregator, three rounds side by side (below) |
| The sampler draws 2,048 samples at a time | 250, 230, 230 ms | The same | The same |
| Key holder: 2 threads instead of 4 | 49 ms | 24 ms | Summing 24 masks of 12 bits x 5 stripes |
| Key holder: segments of 2,048 rows instead of 512 | 24 ms, 16 of wall time | 18 ms, 11 of wall time | The same |

The side-by-side runs are `python -m journal.experiments.aggregator.data_path VARIANT... --uploads 24 --clients-per-round 200
--link-mbit 25 --threads 32 --download-ratio 0.1`, with the variants `product`, `small-buffers` and `no-sample-window`.

**Small steps.** The roofline assumes warm caches. A transfer thread that wakes for one buffer of one connection finds the
interpreter's code cold, so each step costs far more than in a loop: a third of the aggregator's time was the interpreter. With a
low-water mark equal to the buffer, most steps also processed a second, nearly empty buffer. `cryptography` holds the interpreter
lock during AES, so at the key holders more threads only added contention. The first version used one per core.

**File reuse.** This virtual machine returns freed pages to its host after about 2 s, and the next use of each is a fault in
the hypervisor. On the busy machine other processes kept freeing pages, so most of the cost vanished from the second row.
Reuse has a price: the kernel writes the retained pages to the disk, where a deleted file's pages would often be dropped first.
A write is padded to the page boundary, so that a page that has left the cache is not read back. Files of plain updates are not
reused, because they must not outlive their round.

**Hints.** Pacing ends all uploads at the deadline. The key holders first learned of an update when it was complete, so all
their work followed the deadline. An aggregator now sends the envelope and the range check's seed when the upload starts.
Nothing is recorded or answered for a hint, and a mask that is not selected is subtracted again. For the same reason the
aggregator samples the receive buffer: sampling the finished file would touch every page of a spool that no longer fits in memory.

**Followers.** A key holder that takes over must sum that round's masks: at most 15 s of a 160 s round on two cores,
once, against two more cores busy in every round.

**The leader's memory.** It held the whole master copy (400 MB) beside the masked sums (200 MB). It now verifies the master while the seal
runs, and then reads and hashes it again range by range. The second hash costs 0.3 s a round (computed).

## Not kept

| Idea | Result |
|---|---|
| Fold from the receive buffer | 21.5 ms, against 6-9 ms from the spool in batches. Each update then pulls its own part of the 200 MB of sums through the cache. The spool is needed anyway, to subtract what is not selected |
| `O_DIRECT` for the spool | 7 ms of CPU, but 23 ms of wall time here, and 220 ms on a disk of 230 MB/s, during which a transfer thread blocks |
| One transfer thread instead of four | 176-186 ms against 203 ms, but one thread receives only about 300 MB/s. Two threads, and one fold thread, changed nothing |
| `pread` instead of `mmap` for the fold | 7.4-8.6 ms against 6.1-8.5 ms |

`experiments/aggregator/spool_costs.py` measures the fold and spool options, and the first row of the gains.

## Whole runs

`large_blocks.toml` cut down to fit the shared machine: 110 phones, T = 35 s, four rounds, one run each at a load average of 25 to 65. With half
of the cohort, a round's fixed costs weigh twice as much, and the figures include the start of the processes.

| | Before the larger steps and the two threads | After |
|---|---|---|
| Server CPU seconds per update | 0.57 | 0.49 |
| Of those: aggregators, coordinators, key holders | 0.30, 0.16, 0.11 | 0.28, 0.14, 0.08 |
| Peak RSS in MB: aggregator, coordinator, key holder | 522, 628, 640 | 522, 640, 664 |

Before the fold threads were bounded and the master was streamed, a run had 921 MB and 812 MB. An idle cluster of three coordinators,
two aggregators and three key holders uses 0.2 cores, mostly for heartbeats and etcd. At 220 updates a minute that alone is 0.055 s per update.

## The hand-written TLS listener

`python -m journal.experiments.aggregator.data_path product no-file-reuse aiohttp-low-water-mark aiohttp --uploads 36`:
links of 30 Mbit/s, aggregator CPU ms per update before the seal, including the link emulation's share.

| Variant | Round 1 | Round 2 | Round 3 | Peak RSS, MB |
|---|---|---|---|---|
| **Shipped** | 324 | 239 | 229 | 493 |
| aiohttp with `SO_RCVLOWAT` | 400 | 293 | 268 | 698 |
| Stock aiohttp | 423 | 267 | 289 | 711 |

It saves 11-23% of the CPU time and 200 MB with 36 connections; aiohttp's share grows with each connection, and a full-size
aggregator has 170. The shipped figure is twice the roofline, at a load average above 70.

`python -m journal.experiments.aggregator.listener_costs` measures the traffic of the other ports. Server CPU ms, three alternating runs at a load
average of 90:

| Traffic | Shipped | Stock aiohttp |
|---|---|---|
| Handshake and first request | 1.74, 1.54, 1.35 | 1.70, 1.51, 1.67 |
| Small request | 0.14, 0.14, 0.15 | 0.11, 0.13, 0.14 |
| 200 MiB in replies of 2 MiB (sums) | 428, 370, 355 | 308, 350, 345 |
| 200 MiB from a file (blobs) | 270, 248, 223 | 228, 208, 230 |

So the listener saves CPU time only on uploads. It still serves every port, because it also holds the admission control: the
handshake budget, the eviction of anonymous connections and the limit on tiny records. Stock aiohttp on the other ports would need
those a second time, and a second file response, and would remove no code.
