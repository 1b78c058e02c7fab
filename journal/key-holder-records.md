# The key holders' records, and where their time goes

## Writes that grew with the past

In 0.2.0 the revocations were a list in the record, which every batch of verdicts rewrote: 151 MB a round at 100,000 revocations.
Each release also rewrote every client's round count: 25 MB at 200,000 clients. The new budget needs more per client, its set of rounds, and must outlive the job.

Revocations now use the coordinators' segmented log. For the budgets, on paper:

| Option | Write per round | Why not |
|---|---|---|
| A log of each round's subjects | The cohort | A successor would replay 7.8 million charges at ten times the main job |
| That, with snapshots | The cohort on average | One release in many writes everything |
| Merged runs, as in an LSM tree | The cohort x log(clients / cohort) | The same spikes, and it grows |
| One entry per client with all its accounts | Grows with the client's jobs | |
| **Two chains per job**: each release writes the changed entries and moves as many from the older chain | At most twice the changes | Chosen |

A charge is idempotent, because a cost follows from a set of rounds. So open rounds need no entry of their own: a successor loads the chains and charges the
recorded envelopes again. At a job's end one record deletes the key and archives each client's cost, without its rounds. A later job sums the archives of its account.

Payload and blob bytes of a round of 100 updates in ten batches, on a record in memory: 98 kB with no past, and 110 kB with 100,000 revocations and 200,000 clients.
A successor loads those revocations in 0.08 s and those budgets in 1.5 s.

## The noise's secret

A round's seed used to be drawn when the round opened. Correlated noise needs a block's previous draws too, and a replica that had lost them would
draw new ones, so that nothing cancels. The secret now derives from the job's key and descriptor digest, and nothing is stored. The price: key holders that
are all rolled back would serve a second selection under the same noise. That was already so for any round that was open in the copy.

## Speed

`python -m benchmarks.key_holders`: three processes, all clients new, one upload in 50 abandoned after its hint, and every upload ending at the deadline.
The machine, 32 virtual EPYC cores, had a load of 18 to 27 from other work, so CPU times are upper estimates.

| Part, alone on one core | Cost |
|---|---|
| AES-128-CTR; addition in cache | 8.5 GB/s; 36 GB/s. **Roofline 6.9 GB/s**, or 1.8 ms for 3.1M words |
| `add_masks` | 6.3 GB/s |
| Noise, with two draws per value | 85 ns a value, so 0.27 s a round for 3.1M; drawn with the first hint |
| A verdict after its hint; an update's part of the release | 45 µs; 17 µs |

| Updates x words | Round | CPU per update, all three nodes | Deadline to last verdict | Release | Mask sum |
|---|---|---|---|---|---|
| 2,600 x 0.06M (3 rounds) | 12 s | 1.7-1.9 ms | 0.40-0.55 s | 0.13-0.28 s | 0.01-0.02 s |
| 2,600 x 2.0M (3 rounds) | 24 s | 4.5-5.1 ms | 0.34-0.38 s | 0.12-0.27 s | 0.10-0.19 s |
| 2,600 x 16.4M (1 round) | 80 s | 25 ms | 0.31 s | 0.12 s | 1.1 s |
| 26,000 x 3.1M (1 round) | 160 s | 6.5 ms, or 1.05 cores | 3.5 s | 0.96 s | 1.1 s |

In the running process masks cost about 1.4 ms per million words, 2.4 times the roofline; we did not separate the neighbours' share from that of the interpreter lock.
The mask sum's time is mostly the subtraction of abandoned uploads. The key holders take under a tenth of the servers' budget of 100 ms per default update and 250 ms per dense one, so we stopped there.

Each change by itself, at 2,600 x 2.7M in 12 s, two rounds each, with an earlier driver that sent 80 small requests a second:

| Change | Effect | Kept |
|---|---|---|
| Sum the check words ahead, instead of opening 2,600 keystreams in the release | Release 0.31-0.34 s to 0.16-0.17 s | Yes |
| One AES call per 2 MiB instead of 256 KiB | Leader CPU 7.2-7.6 to 6.7-7.1 ms; the sums kept up, so the mask sum fell from 1.4-1.7 s to 0.17-0.25 s | Yes |
| Segments of 2^17 words, which fit the second-level cache | Worse: 9.0-9.3 ms, and verdicts 4 s late. Every call releases the interpreter lock and waits for it again | No |
| Segments of 2^20 words | No difference | No |
| Numba kernels for the range check's sampling | 865 to 600 µs in a fresh process, probably page faults, because it is 147 µs after larger allocations. No difference in the server | No |
| AES-GCM's keystream, which is CTR's from block 2 | 14 GB/s alone. It cannot seek, so segments could not run in parallel | [Later](commit-pipeline.md#masks-and-noise) |

That first driver was a wrong guess. It kept any number of requests in flight, so at 26,000 updates it measured its own TLS handshakes, with verdicts 6 to 23 s late.
An aggregator keeps one request of each kind in flight, and paced uploads all end at the deadline.

## Idle cost

Three coordinators, three key holders and two aggregators without a job use 0.215 cores: etcd 0.068, the coordinators 0.081, the key holders 0.052 and the aggregators 0.015.
Nothing spins. The Python event loops wake 300 times a second in total, for heartbeats over HTTPS every 0.2 s, ticks every 0.1 s, disk and link probes and the
aggregators' channels, and a wake-up costs 0.45 ms. No function of ours has more than a seventh of a profile. The cost is the price of noticing a dead leader in about a
second, so it stays; slower timers without a job would slow only the failover of an idle cluster, but would add a second timing mode to replication.
