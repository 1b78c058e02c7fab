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
A phone's first check-in of a run still goes to a coordinator. That is harder than a real fleet, in which nearly every phone has checked in before.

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

## Measured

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
The workers grew from 11 to 33 GB there. First contacts that retry after timeouts stay in memory, which may explain it; a leak has not been excluded.
