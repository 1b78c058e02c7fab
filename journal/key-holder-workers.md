# Workers and one queue for the key holders

## The problem

At full size, version 1 came after 622 s against a limit of 175 s. Every update waited for the key holders' leader, which gave 70 to 100 verdicts a second on one core or four.
It expanded each mask twice, on threads that shared one interpreter lock. At twice its capacity only 16 to 40% of the updates got a verdict in time: requests of all rounds interleaved, timed out after 2 s and were sent again.
Those figures are from commit 5ec8c67f, with the range check, and were not repeated. The figures below include the [norm proof](../src/fedlap/aggregation/README.md#norm-check), which replaced that check at the same time.

All runs were on a virtual AMD EPYC machine with AVX-512 and a load average of 22 to 47 on 32 cores, where a step's median time was up to 1.6 times its best.
A mask had 3.1M words of 4 bytes, as for an update of 7.8 MB in a ring of 20 bits.

## The design

- **Each worker keeps its own part of a round's sum.** A shared sum would need locks, and a worker that dies within an addition would corrupt it.
  A release names each worker's exact terms, and the worker corrects the difference. So the leader's record of who has which mask affects only the time.
- **The noise is such a term,** in segments. That removed the second array per round, and the leader's thread pool.
- **One thread is the first worker.** Processes start only if a round of all jobs costs over a second, so no small job or test pays their 1 to 2 s and 190 MB. The thread also serves while they start.
  Followers have no workers, and a term's end kills them.
- **The queue holds envelopes, not requests.** A repeated request finds its envelopes queued or opened. A reply may omit verdicts, so that a hinted update does not wait for the rest of its request.

## Each change by itself

| Change | Without | With | Method |
|---|---|---|---|
| Processes instead of threads | 120, 135, 140 masks/s on four threads; 166 to 173 on one | 565, 509, 574 on four processes | The workers' own tasks, alternately. The kernels release the lock, but it changes hands about 200 times per mask |
| One expansion for the sketch and the sum | 6.6 to 7.5 ms per mask | 6.0 to 6.9 ms | Medians of 40 alternating batches of six, on four cores at once. The sketch alone takes 4.8 to 5.5 ms |
| The masks of a batch advance together | 6.0 to 6.9 ms | 5.4 to 6.2 ms | The same run |
| AES in CTR mode where AVX-512 is missing | 1.61 ms per 7.8 MB with GCM | 0.76 ms | OpenSSL 4.1 with AVX-512 masked. With it, GCM takes 0.36 ms, so both modes stay |
| Terms reach the workers as MessagePack | 0.74 s for the sums of 65,000 small updates | 0.41, 0.42 s | In one process, with the record in memory. The release itself went from 0.84 s to 0.67 and 0.75 s |

I expected most of the gain from the single expansion, and it gave a tenth. The second expansion had been the cheap one.
The queue and the aggregators' side were measured only together, below.

## Results

`python -m benchmarks.key_holders`: three key holders on the same cores, twelve aggregators' own request loops, all clients new, and one upload in 50 abandoned after its hint. There was no delay between the nodes.
The rate counts from the first hint. Each round's sums are verified.

| Cores | Offered per second | Verdicts per second | Queries sent per verdict |
|---|---|---|---|
| 4 | 700 | 495, 467, 460, 497, 509 | 1.04 to 1.12 |
| 4 | 1,900 to 2,100 | 600, 533, 541, 505 | 1.13 to 1.22 |
| 8, shared with the aggregators | 1,300 | 1,138 | 1.00 |
| 8, likewise | 3,600 | 1,023 | 1.07 |
| 8, with the aggregators on other cores; two runs side by side on a quiet host | 1,500 | 1,243, 920 | 1.00, 1.03 |
| 8, likewise | 4,500 | 1,207, 1,071 | 1.02, 1.08 |

At 150 a second, the peak of the target, a verdict took 0.16 s, and 0.33 s for the slowest 1%. From the deadline to the sums took 0.7 s.
On eight shared cores the overloaded run reached 90% of the other, and its CPU time per mask was 8% higher. On eight cores of their own, the overloaded runs reached 97% and 116%.

The leader's own process takes 0.6 to 1.1 ms per update at these rates, and 3.1 ms at 150 a second, where nearly every update has its own requests.
With tiny masks it recorded 2,257 verdicts a second, at 0.34 ms each.

### A failover at the deadline

The leader was killed 10 ms before 40% of 10,500 uploads ended at once. So its successor opened 4,200 envelopes and summed 6,300 other masks, on four cores.

| | From the deadline to the sums |
|---|---|
| One job | 13.9, 13.1 s |
| One job, with AVX-512 disabled in OpenSSL, NumPy and Numba | 13.0, 13.6 s |
| Four jobs of 2.3M words, likewise | 12.1, 12.0 s |

The goal was 24 s. Followers that open envelopes too would save most of it, at three times the CPU time in every round. Not built.

### The roofline

| Per update | A quiet core, estimated | The libraries and the kernel alone, on the busy host |
|---|---|---|
| AES for 12.5 MB of mask and 3.2 MB of signs | 0.7 ms, at the best measured 21 GB/s | 1.5 ms |
| The sketch: 1.6M unaligned loads of 64 bytes | 0.8 ms | 2.4 ms |
| The addition to the sum | 0.2 ms | 0.6 ms |
| X25519 and Ed25519 | 0.3 ms | 0.3 ms |
| Total, and the rate on four cores | 2.0 ms; 2,000 a second | 4.8 ms; 830 a second |

The service took 1.4 to 1.8 times the second limit, and 3.3 to 4.3 times the first. No quiet machine was available.
Beyond the kernels, a mask costs about 1 ms of Python for its 48 chunks and its verifier share, and the leader and two followers took 1.2 to 1.8 ms of the same cores.

## The release's selection

At full size, with 120 ms between the sites, the release took 1.3 to 5.3 s for 7,000 updates. The request repeated every contribution as JSON, and the record stored it again.
That blob exceeded the 1 MiB that a commit attaches, so the followers downloaded it in further round trips.

The key holders already know those fields from the envelopes. A `Selection` now has an 8-byte tag per update and one SHA-256 of all terms, which makes the expansion exact.
That digest also salts the tags. With plain prefixes, a client could find two envelopes with one tag in 2^32 steps, and have every release of its round refused.
The record stores the `Selection`. An earlier version's `Release` is converted when it is read.

| Updates | Request and blob, before | After | Leader's CPU time, before | After | Coordinator's, before | After |
|---|---|---|---|---|---|---|
| 7,000 | 1,715 kB | 75 kB | 37 ms | 31 ms | 2 ms | 14 ms |
| 65,000 | 15,925 kB | 694 kB | 450 ms | 287 ms | 16 ms | 110 ms |

The times are the best of three, in one process on a busy host. They cover encoding, decoding and the selection's checks, without the masks and the charges.
So the selection's Python was not the cause at 7,000 updates. These runs had no network delay, and do not show the gain in round trips.

## CPU time at a low rate

At 70 updates a second, nearly every update has its own requests. A profile showed no dominant function: the time went to socket writes, calls to workers and each commit's durable files.

`python -m benchmarks.key_holders --updates 2100 --parameters 100000 --rates 70 --upload-seconds 3`, once per variant. All ran at the same time on four cores of a busy host, without network delay.

| Variant | CPU ms per update: leader | Workers | Each follower | Median delay of a verdict | Kept |
|---|---|---|---|---|---|
| Hints every 0.25 s | 4.96 | 2.75 | 1.76 | 0.15 s | |
| Hints every second | 4.42 | 2.29 | 1.78 | 0.15 s | Yes |
| That, and 0.5 s between an aggregator's queries | 3.07 | 2.27 | 1.50 | 0.39 s | No |
| Hints every 0.25 s, and always 0.25 s between commits | 3.93 | 2.74 | 1.02 | 0.21 s | No |

The last two also delay the verdicts at a deadline. They need the deadline in `OpenRound` and an urgency in `CheckRequest`, which are not built.

## What remains

- A release of 65,000 updates still blocks the event loop for over 0.3 s; followers wait 5 s.
- The queue's bound and `Retry-After` use estimated costs. A machine that is ten times slower queues ten times as long.

## Two faults after an outage

- The coordinators' leader resigned if the key holders returned between its own probe and a follower's. It now probes again after the follower, and counts key holders that answer but have no leader yet.
- The dashboard waited 20 times the duration of its last fetch of the budgets, which an outage prolongs. It now uses the shorter of the last two.
