# What an emulated client costs

## Problem

Separate machines are paid in core-hours, and the fleet took 192 of the last full-size run's cores. 20,000 clients a round with
200 MB blocks needed a lighter client. `experiments/fleet_cost.py` runs a slice of a scenario on four hosts in network namespaces,
with the real block size and link rates. All figures are single runs on four cores of a machine at a load of 17 to 29.
Two runs of nearly the same worker code differed by 14%, and interrupt time includes other users' simulations.

## The encoder

The guess was that masking dominates, and that a large update must not be encoded twice, once for its digest and once to send it.

| Per 65,536 values in a 20-bit ring | Before | After |
|---|---|---|
| Two keystreams, 6 bytes a value (the roofline) | 56 µs | 56 µs |
| Packing: a byte loop of variable width, now one 8-byte store per pair | 120 µs | 19 µs |
| Rounding, clipping, squares and the addition: NumPy passes, now one kernel | about 200 µs | about 23 µs |
| A chunk | 393 µs | 98 µs |

The bytes are identical, and real clients gain too. Generating, masking and hashing an update now takes 2.0 ms for 0.5 MB, 12 ms for 7.8 MB and 74 ms for 50 MB
(`experiments/audit_speed.py`); half of the large ones is SHA-256. Only trained values are generated, directly in upload order.

That is 2 to 6% of what the update costs the fleet. Holding a large payload would save another 6 or 38 ms, less its page faults, and
take 200 GB for 26,000 clients. **So large updates are still encoded twice.**

## Where the time goes

| Slice | Up, down per update | Worker, ms | Relay, ms | Workers' memory, of four |
|---|---|---|---|---|
| `main_job`, before | 0.54, 0.21 MB | 76 | 56 | 1.25 GB |
| `main_job`, after | 0.52, 0.22 MB | 87 | 43 | 1.19 GB |
| `real_scale`, before | 3.4, 1.5 MB | 169 | 104 | 1.6 GB |
| `real_scale`, after | 3.4, 1.5 MB | 148 | 73 | 1.2 GB |
| `tenfold_real_scale`, after | 3.3, 1.4 MB | 132 | 52 | 1.3 GB |
| `full_size`, after | 53, 11 MB | 829 | 412 | 1.8 GB |

"Before" already has the new encoder. A cohort of 100 trains 3 stripes where the real one trains 8, so the default slices move fewer bytes. An idle client
takes about 40 kB, and 9 ms in its first 77 s with two TLS handshakes.

A worker of `main_job` has a flat profile: 24% decoding and hashing patches, which each client must do, 15% the update,
6% TLS handshakes, and the rest the shipped client and its sockets. In the large slices the kernel's work per packet dominates.

| Change | Gain |
|---|---|
| Clients with similar links share a worker, and each direction has its own GSO size | Before, the slowest of 20,000 links, at 82 kB/s, forced single packets on all. Now the median gets 4 segments up and 8 down, if there are many workers. The slices have four, so they show less: 13% of a worker in `real_scale`, within the noise. Nothing in `main_job`, whose bursts are two packets |
| The relay runs on uvloop, and waits up to 2% of a transfer's duration instead of 20 ms | 24% of the relay in `main_job`, where no other change acts. It delays the end of a 5 s upload by 50 ms on average |
| A host that no fault can hit polls the job's status every 5 s instead of 0.5 s, and no disk that it lacks | A third of the runners' CPU, and nine tenths of those hosts' requests to the leader |

Sorting all clients by rate would be simpler than by segment count. But equal links finish their downloads together, and one worker would then decode
all their patches at once, in scenarios that gain nothing from it.

Not done: GSO packets of two segments on links whose burst is two packets, which leaves no bucket for late timers, and a qdisc without
HTB's quadratic set-up, which needs kernel modules that the hosts lack. A slice of 2,000 clients waited 110 s for its classes on the shared machine.
