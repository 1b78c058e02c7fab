# A million emulated phones on one machine

## Problem

Each emulated phone was a running client of about 40 kB, with its own shaper classes and a profile in its worker's specification.
A worker held at most 4,094, so a million needed 245 processes. Shaping 20,000 links took a minute, and that time is quadratic.
Only 3,000 of the million are connected at once in `shared_fleet.toml`, but 700 to 1,100 are plugged in every second.

## An idle phone

| Option | Verdict |
|---|---|
| A small loop that sends check-ins, and a real client once invited | Not built. It would repeat the client's rules for retries, failover and stored times, which changed twice while this was written. The emulator would have measured its own copy |
| **Start the shipped client for each check-in, and end it at `IdleStarted`** | The idle state is the encoded `ClientRecord`, the token, a window and a start time: 40 bytes before the first check-in. A start costs a worker about 4 ms, a quarter of it TLS handshakes |

That exposed a cost of real phones too, whose process ends with each task: every start asked a coordinator, for a redirect. The record now has the aggregator to ask.
Nearly every phone of a real fleet has checked in before, so 95% start the run with a stored aggregator. That halved the handshakes of first check-ins, and took the coordinators from 1.6 cores to 0.9.
No phone starts with a stored time. A service without a job hands out 600 times a second, which is about the rate of first check-ins.

A client that has seen a job keeps running until its task or window ends, so an always-online fleet keeps its measurements of pace and link as before.
It now loses them between windows, as on Android. Earlier figures of scenarios with `online_rounds` had kept them.

The token is created at a phone's first start. Signing a million before the run would only move that cost.

## Links

A phone keeps its address, so faults and sites still select it by address. It leases a slot of classes from its first request until it closes its connections, idle check-ins included.
One `tc -batch` process per worker changes the slot's rates and filters, in 0.3 ms. An address without a slot shares one class of the slowest rate, so an error cannot make a link faster.

The first design gave a request its slot at once. On a loaded machine the kernel was slow, waiting requests held slots, the pool grew, and each new class made the next one slower.
In a run with a million phones `tc` took 1.15 cores, 64% of it in `flow_indr_dev_setup_offload`, and the shutdown took 100 s. Now a request gets its slot when `tc` is ready for it, with at most 16 new slots per batch.
`tc` 6.1 also leaks 24 kB per link, which would have been 60 GB in an hour, so its process is replaced after 1,000.

One process delayed all packets between sites, and took 18% of a core with 150,000 phones. Each site's phones now have their own.

## Records

A phone that no job or fault has changed writes no record. Every newcomer verifies all manifests, which would be about 15 million records in 300 rounds.
Consecutive manifests whose digests the worker has already recorded are now one record with a count, so a gap or another digest is still visible.

Each record names its job. The audit runs once per job, and `audit/across_jobs.py` adds eligibility, overlapping training and shared budgets.
The eligibility check uses the scenario's attributes and its own comparison. Its first run preceded the leader's allocator, and rightly failed.

## Sites on separate hosts

A fleet host's router delays its phones' packets to other sites, before the relay. Delaying the servers' would mean changing the routes of real hosts,
so that is left to the hosts' own tools, and each server host refuses to start the job if another site is nearer than the scenario says.

## The first measurements

`shared_fleet.toml` with the whole million on a quiet 32-core machine, cut to 14 rounds: the second other job starts in round 4, the site dies in round 9,
and there is no evaluation or rolling restart. Three alternating runs of each commit. The first round's transfers weigh heavily in so short a run.

| | 0130f5c6 | 64487483, with forecast selection |
|---|---|---|
| `effective_ratio` (goal 1.05) | 1.68, 1.32, 1.23 | 1.29, 1.38, 1.34 |
| `max_other_job_ratio` (1.10) | 1.47, 1.24, 1.27 | 1.20, 1.35, 1.26 |
| `counted_work` (0.95) | 0.88, 0.93, 0.94 | 0.94, 0.88, 0.90 |
| `client_seconds_per_update` (18) | 26.9, 20.9, 20.0 | 22.5, 22.9, 23.0 |
| `slow_compute_share` (0.18) | 0.148, 0.157, 0.152 | 0.180, 0.181, 0.177 |
| `max_fault_delay_periods` (1.0) | 1.75, 0.83, 0.68 | 0.88, 0.86, 1.07 |
| `commit_seconds.p50` | 6.1, 4.3, 4.2 | 4.4, 5.6, 4.7 |
| Violations | 0, 0, 1 | 0, 0, 0 |

The first run waited for its host's processors. In every run another job missed 90% of its rounds. The violation was a missing resync after a stale answer.
Its records were not kept, but another run's had this cause, which the later commit removes: an emulated background upload outlived its client.

Start-up takes 54 s, of which 30 s wait for check-ins, and the audit and report 18 s. The fleet takes 19 cores and the servers 7.6, so the machine is 83% busy.
A run with a thirteenth of the fleet committed in 2.3 s. Whether CPU contention explains the rest is not known.
In a worker's profile the update's commitment has 23% of the samples and the decoding and hashing of patches 11%.

The unchanged file also ran for 60 rounds on a machine at a load of 80 to 160. All four jobs ran, both faults fired and the audit found nothing, but the ratio was 3.6.
The workers grew from 11 to 33 GB there.

## Where the time went

`experiments/account_rounds.py`, which commit 5ec8c67f has, gave each round's period, commit and counted work, the cause of each uncounted assignment, and the split of the clients' invited time.
With a thirteenth of the fleet and both faults, the same commit had a ratio of 1.04. So the miss at full size was not the scheduler's. There the median upload ended 3 to 8 s after its training,
against 1.9 s in the small run, and 40 to 130 updates a round missed the seal. The machine was out of CPU time in each round's bursts.

A worker's profile is flat, so I counted its operations per update: 6 idle check-ins of 3.7 ms, 5.6 invited ones, 4 further handshakes, 22 steps, and 2 downloads, which grow to 11 once a newcomer lacks every block.

| Change | Gain by itself |
|---|---|
| **An update was encoded twice.** The emulator encoded it during the round, with the largest norm. Since clients choose a norm per update, any other choice discards that encoding. A private update is now encoded once, at its collection | Encoding fell from 14% of a worker's samples to 8%, together with the next two rows |
| Work on fewer than 131,072 values runs on the event loop. In a thread, each of its NumPy calls waited for the interpreter lock | Not measured by itself |
| The range check samples words and masks in one pass. Real clients gain too | 2.6 to 0.9 ms per update |
| A decoded block is compared with the verified bytes of its digest. Each phone still decodes its own patch | 1.56 to 0.15 ms per download |
| A stored aggregator, and tags from one AES call | The fleet went only from 19 to 18.3 cores. My guess that first contacts and tags were most of it was wrong |

Together with that time's changes to the commit and the scheduler, the fleet went from 19 to 14.3 cores, and the median upload to 2.4 s.

### The aggregators

T is 12 s instead of 160 s, so each aggregator gets 2.7 times the requests per second of the real target. With a site down, the other four event loops were 85% busy in round 12, before catch-up had reached its full size.
None of these changes was measured by itself.

- A cached file was hashed before its use if a second had passed. Newcomers spread their requests over 200 small files, so by calculation every second request started a thread. The interval now grows with the number of files.
- A file of at most one TLS record is sent with its headers in one write.
- A newcomer cancelled its held check-in to report its first pace, and again for its first upload rate. Each cancellation costs a handshake. A leader that has the fleet's rates waits for neither.
- One request for all patches of a catch-up would remove most downloads. Real patches take a second each, and a cache could not store the answer, so it is not built.

### The start of a job

The 23 to 56 s until a narrow job's first assignment, and the evaluation's 217 s, were overload too. At 83% load they were 13 to 21 s and 24 to 34 s.
They are now 9 s and 10 s, of which the submission takes 3 s. The allocator needed no change.

### Memory

My first explanation of the 33 GB was the garbage collector. The worker's thresholds put its first full collection 3.5 hours into the run, and an ended client is a cycle.
That leak is real, so a full collection, which takes 0.15 s, now runs every few minutes. But it was not the cause: one worker with half a core for a thirteenth of the fleet grew from about 450 to 1,000 MB in five minutes with either setting.
Its memory follows its TLS connections, which pile up under overload: 190 MB with 86, 317 MB with 696 and 456 MB with 1,172. A collection and `malloc_trim` returned only 36 MB.
The longer of those runs reached 750 MB with 1,100 descriptors, so fragmentation probably adds to it. A worker now [limits the idle clients that run at once](bugs/r6-K26-worker-memory.md).

Without overload there is little growth. In 260 rounds of a small fleet, a worker grew from 356 to 477 MB, the leader from 275 to 322 MB and an aggregator from 239 to 288 MB. A worker's figure includes the mapped revisions, which all workers share.

### Two false alarms

- "Future exception was never retrieved: OSError 22" came from a dropout. It puts the phone's sockets into repair mode, so that closing them sends nothing, and a write then fails with EINVAL.
  If that write was a TLS handshake that had just been cancelled, nobody awaited it. A script reproduced it in 4 of 45 orders of the two events. The worker ignores that error.
- One full run had two violations of P2: an update of round 1 was answered `counted`, and not listed. Its records were not kept. A late repetition that was answered after the phone had moved to another job
  was recorded for that job, which gives this finding. The record now names the update's job.

## The first 60 rounds

One run of the unchanged `shared_fleet.toml` with `--set rounds=60`, on commit 211e4489 and a quiet 32-core machine, with synthetic trainers. Both faults fired, and the audit found nothing.
It was not alternated with the earlier commit, nor was that commit's product run under the new emulator. Three runs of 57c312b3 with 14 rounds, all jobs and both faults had ratios of 1.56, 1.80 and 1.75.

| | Measured | Goal |
|---|---|---|
| `effective_ratio` | 1.015 | 1.05 |
| `max_other_job_ratio` | 1.019, with 59 of 59 and 49 of 50 rounds | 1.10 |
| `counted_work`, `discarded_work` | 0.969, 0.072 | 0.95, 0.10 |
| `client_seconds_per_update` | 16.9 | 18 |
| Delay of the site's loss, and of the rolling restart | 0.23, 0.77 periods | 1.0 |
| `slow_link_share`, `slow_compute_share` | 0.244, 0.201 | 0.22, 0.18 |
| Peak memory of a coordinator, and of a key holder | 354, 280 MiB | 512 MiB |
| `commit_seconds.p50` | 2.0 s | |

The first 16 rounds took 190 s, and 187 s in one run without the other jobs, both at a counted work of 0.98. The other jobs had their first assignments after 5, 14 and 19 s.
The fleet took 14.1 cores and the servers 6.1. The machine was 35% idle, and 22% with a site down, when the four aggregators' event loops were up to 89% busy.
Its anonymous memory was 18 GB in round 24 and in round 58. The audit and report took 42 s. All 300 rounds have not been run at this size.

The worst rounds were 41 and 42, with a counted work of 0.82, just after the coordinators' restarts. The restart's delay depends on the order: if the second coordinator to stop is a follower, it does not wait for
a due commit, and the two outages can add up to about a period. The two key holders' restarts can do the same.
