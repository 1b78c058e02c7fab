# The commit at three sites, and with 200 MB blocks

**Problem.** With 1,300 updates a round at three sites, the median commit took 4.4 to 5.6 s of a 12 s round, although its sums are 125 kB.
With dense 200 MB blocks it took 2.3 s on loopback, and the goal was 1.2 s.

Unless a table says otherwise, figures are from four cores of a busy 32-core AMD EPYC virtual machine, which the servers shared with the emulated fleet.
The scenarios and scripts are in `experiments/commit-pipeline/`.

## The round trips

A masked commit has three replicated writes, and no two can overlap. The sums must be durable before the release, the release before any mask is served, and the version before its announcement.
With the freeze and the reduce that is five round trips, or 0.4 s at 80 ms. Key holders that lead from another site add two. The last update's verdict precedes all of them,
and takes two more: to the key holders, and their write. Each write has 12 fsyncs in series, by a reading of the code, and took about 40 ms beyond its round trip.

| Step | What it waited for | Change |
|---|---|---|
| Grace, freeze | An aggregator had one request of 128 checks in flight, so a burst at the deadline took several turns | Four requests, at least 50 ms apart unless they are full |
| Freeze, release, unmask | The key holders wrote once per round of each job, under one lock. Releases, hints and even reads of mask sums queued behind those writes | Changes are staged under the lock. One write outside it flushes all of them, and a reply waits only for what it depends on |
| Select | Its own round trip | It travels beside the reduce, for which an aggregator waits |
| Reduce | The tree rotated with the round, onto cold connections: 0.5 to 1.3 s instead of 0.2 | It rotates only with the range |
| Release | 500 kB each way, on connections that had carried only polls | The bulk connections, and an empty reply if the selection is the request's |
| Verdicts | A slow call polls the key holders. Its end cancelled the poll, which closed up to three connections | Calls share a poll, which outlives them |

`wide_sites.toml`, medians of six rounds, one run each. The cores were saturated in the first rounds, so only large differences mean anything, and the changes were not timed apart.

| | Commit | Grace | Freeze | Select | Reduce | Store sums | Release | Unmask | Replicate |
|---|---|---|---|---|---|---|---|---|---|
| Before | 2.73 s | 0.41 | 0.56 | 0.10 | 0.17 | 0.23 | 0.45 | 0.14 | 0.17 |
| The first four changes | 1.82 s | 0.25 | 0.55 | 0.01 | 0.16 | 0.20 | 0.35 | 0.03 | 0.18 |
| All, but with the two leaders at different sites | 2.36 s | 0.03 | 0.42 | 0.01 | 0.19 | 0.21 | 0.57 | 0.15 | 0.18 |

The last round of each run had no competing load, and took 1.3, 1.0 and 1.2 s without the announcement. `shared_fleet.toml` at full size, before the change to the release,
had a median of 2.7 s through a lost site and a rolling restart. A run of 12 rounds with one job and no fault had 1.8 s.

**The cost** is more requests and writes: the three key holders took 9.1 CPU ms per update before, and 11.8 and 11.4 afterwards.

`distant_blocks.toml` commits 200 MB blocks at 150 ms and 1 Gbit/s in a median of 2.0 s. The leader's first two commits take 5.8 and 3.0 s, on cold connections.

### Not built

- **No wait for verdicts in the freeze.** It would show 0.3 s less, and discard the updates of those 0.3 s. The planner gets the same from an earlier deadline.
- **Selecting unchecked updates,** so that their verdicts overlap the reduce. One refusal would repeat the seal, and a hundred updates are unchecked at a large round's deadline.
- **Moving the key holders' leader to the coordinators' site** would save about 0.3 s. A handover sums the open rounds' masks again, and the link monitor may hand over in the other direction.

## A busy event loop starves the build

On separate machines a build took 12 to 22 s while the leader's loop was fully busy, against 0.3 s. A thread asks for the interpreter lock only after it has waited 5 ms
without any switch. A loop that polls its sockets more often releases the lock and takes it back at once, so that wait can start again and again.

`busy_build.py`, the default share of a 200 MB block, one run each:

| Switch interval | Ranges of 2^20 parameters, files hashed in 256 KiB | Ranges of 2^22, files hashed in 4 MiB |
|---|---|---|
| 5 ms, the default | No result in 150 s, with the script's start | |
| 1 ms | 6.0 s | 1.7 s |
| 0.2 ms | 4.5 s | 1.4 s |
| 0.05 ms | | 1.4 s |

The loop kept about 90% of its rate in each. Servers use 0.5 ms, and read 2 MiB because clients share that function. What remains is the loop's own iterations between the steps of a range.
A separate process would avoid both, but needs the sums in shared memory and a life cycle of its own.

## The stages of a large block

The sums are now hashed and written while later ranges arrive. The mean was one serial pass by stripe, and is now gathered by each range's thread. Reading, building, writing and hashing overlap.
Seconds from the mask sums to the durable blobs, `busy_build.py` with an idle loop, six builds each in three alternating runs:

| | 5 stripes, the default | 42 stripes, dense |
|---|---|---|
| Before | 0.49-0.56 | 0.58-0.64 |
| The pipeline | 0.36-0.56 | 0.55-0.73 |
| And the larger ranges and reads | 0.31-0.40 | 0.37-0.55 |

The floor is SHA-256: the source is hashed twice and the result once, at 0.1 s each.

**Replicating a change instead of the master** was not built. The master holds only the trained values. A round changes all of them, so the change has 20 or 24 of its 32 bits,
and each follower would build the version again. That step takes 0.07 to 0.33 s for a dense block on loopback.

## Masks and noise

`mask_expansion.py`, CPU nanoseconds per word, the best of three:

| Keystream bits per word | CTR, chunks of 2^19 words | CTR, 2^16 | GCM, 2^19 | GCM, 2^16 |
|---|---|---|---|---|
| 32, the format | 0.64 | 0.74 | 0.47 | **0.41** |
| 24 | 0.48 | 0.48 | 0.31 | 0.35 |
| 20 | 0.62 | 0.65 | 0.46 | 0.50 |

**The wrong guess was that 12 unused bits matter.** Unpacking 20-bit words costs what their keystream saves, so the format, the clients and the vectors are unchanged.
Three bytes a word would gain up to 0.1 ns, or 2 ms per dense update, for a change of every client.

OpenSSL 4.1 has vector AES for GCM (18 GB/s) and none for CTR (9.5 GB/s). With a nonce of zeros, GCM's keystream is the format's from its third block, but it cannot seek.
So a background pass takes its masks through the segments in order, and a failover or a release, which need parallel segments, fall back to CTR.

In the running process the gain is much smaller, because each call hands over the interpreter lock, and each pass moves the whole sum through the cache.
`python -m benchmarks.key_holders --upload-bits 4`, the leader's CPU ms per update, all with the new noise:

| | 260 updates in 8 s, two runs | 110 updates in 15 s, one run |
|---|---|---|
| CTR | 17.6, 19.0 | 29.4 |
| GCM in chunks of 2^16 | 18.2, 16.8 | 23.1 |
| GCM in whole segments | 21.4, 15.0 | |
| Chunks, and masks collected for 3 s | 17.6, 16.8 | 21.2 |

Collecting for 3 s left up to 0.7 s more to the release of a fast round, so the limit is 1 s.

The noise spent its time in libm's scalar sine and cosine. A kernel with its own series takes **2.8 ns per normal instead of 31**, of which AES is 1.3. It agrees with NumPy to 2e-15,
and unlike NumPy's logarithm it does not depend on the processor, so every key holder serves the same noise.

## Idle requests

A profile of `large_blocks` showed that the commit was a small part of the coordinators' CPU time. Eight servers made about 100 requests a second, at about 2 ms each for both ends.
A quarter were the simulator's polls for the leader's epoch, which the launcher now records instead. So figures of server CPU from earlier commits include roughly 0.04 cores that a real cluster never spent.
Rounds of a minute or more now have four exchanges a second with each aggregator instead of ten.
Heartbeats, registrations and leases are 50 requests a second. They set the time of a failover, and were left alone.

## The whole, against 41b05ef

Three alternating runs of each commit on an idle 32-core machine, with three rounds of 200 MB blocks. Both scenarios ran side by side, and the newer commit has all other changes of the release too.
The dense one is `large_blocks.toml` with 66 phones and 16 s of training. The default one has 210 phones and 15 s, and its updates grew from 3.3 to 4.1 MB between the commits.

| | Dense, 41b05ef | Dense, now | Default, 41b05ef | Default, now |
|---|---|---|---|---|
| Median commit, s | 2.13, 2.00, 5.08 | **1.59, 1.67, 1.51** | 0.77, 0.76, 0.77 | **0.51, 0.55, 0.54** |
| Of that: reduce, store sums, unmask, build, replicate | 0.49, 0.34, 0.22, 0.69, 0.26 | 0.42, 0.23, 0.29, 0.32, 0.21 | 0.07, 0.05, 0.02, 0.49, 0.07 | 0.08, 0.07, 0.04, 0.23, 0.06 |
| Aggregators, CPU ms per update | 399, 388, 454 | 183, 189, 172 | 35, 35, 36 | 27, 27, 26 |
| Coordinators | 97, 95, 112 | 83, 86, 81 | 17, 17, 18 | 13, 13, 13 |
| Key holders | 84, 84, 103 | 91, 92, 89 | 13, 14, 14 | 16, 16, 16 |
| Key holders' peak RSS, MiB | 672, 691, 904 | 944, 952, 966 | 224, 222, 224 | 259, 259, 259 |

The dense commit misses its goal of 1.2 s. Four of its steps each move 65 MB or more through one event loop's TLS client, one after the other. Replicating the sums and the master while they are written would save
up to 0.4 s, and needs a transfer of a blob whose digest is not known yet.

**The key holders did not get cheaper,** despite their faster kernels, and they use more memory. In a profile, masks and noise were a fifth of their leader's time. The rest was one replicated write per update or two,
and idle requests. Why that rose against 41b05ef was not isolated. Holding verdicts back while the deadline is far would save most of those writes, and is the next thing to try.

## Bytes between sites

Bytes per counted update in `wide_sites.toml`, as bodies and request headers, counted at the servers. They include the traffic that depends only on time.

| | Before compression | After |
|---|---|---|
| Exchanges and freezes, mostly clients' reports | 4,300 | 1,600 |
| The key holders' replication | 4,000 | 2,400 |
| The coordinators' replication | 2,100 | 1,500 |
| Range checks | 2,700 | 2,600 |
| All, on the wire | 15,600 | 10,300 |

The goal of 2 kB is missed. An envelope of 856 random bytes alone crosses twice for two thirds of the updates. Naming it by its digest in the query would save 0.75 kB, and needs a resend after
each failover. Every aggregator still has its own exchanges, registrations and leases, so those bytes grow with their number. Relaying them per site would put a second node on the path of each failure detection.

Only replies without secrets and immutable JSON blobs are compressed. A batch of envelopes holds mask seeds, but each occurs in one batch, so no attacker can vary a guess beside it.

## A long history

`python -m benchmarks.history --revocations 0`, side by side on two cores each, one run:

| | 128 rounds | 4 jobs of 5,000 rounds |
|---|---|---|
| Commit, median | 65 ms | 62 ms |
| Takeover | 154 ms | 151 ms |
| Unchanged backup | 0.05 s | 2.6 s |

The commit does not grow. The backup does: one second is its bounded verification, and the rest, 0.08 ms per round, decodes the state that it returns and checks that every file exists.
Without that check, a backup with a deleted file would be reported as saved.

A first run showed 228 ms per commit. The benchmark's hard-linked files had no ownership markers, which each replica then created. Even with them, the long history's
replicas used three times the CPU time during these commits, which followed their start; the cause was not isolated.
