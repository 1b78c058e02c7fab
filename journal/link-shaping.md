# Shaping thousands of links

## Problem

Every phone needs its own rate in both directions, with MTU 1500 and a burst of at most 20 ms. Scaled-down
rounds last 2-4 s, so a transfer lasts about 0.5 s. One retransmission timeout (200 ms) then costs a tenth of
a round, where a real 160 s round would not notice it. The emulator must not add costs of its own. The kernel
has HTB, u32 and ifb, but no netem, fq_codel, sfq or prio.

All figures come from `experiments/link_shaping.py` or its first draft, one run each on a busy 32-core
machine. They are the worst / median goodput of eight 0.55 s transfers as a share of the link rate. Headers
limit that share to 0.956, and the initial burst adds a little.

## Queue and congestion control

First attempt: one HTB class per phone with a short FIFO. At 1 MB/s:

| Sender | Queue, packets | Small packets first | Down | Up, both ways at once | Down, both ways at once |
|---|---|---|---|---|---|
| BBR | 16 | no | 0.80 / 0.96 | 0.78 / 0.93 | 0.43 / 0.81 |
| BBR | 64 | no | 0.95 / 0.97 | 0.79 / 0.84 | 0.71 / 0.85 |
| CUBIC | 64 | no | 0.95 / 0.97 | 0.45 / 0.87 | 0.91 / 0.94 |
| Reno | 64 | no | 0.63 / 0.97 | 0.46 / 0.92 | 0.91 / 0.94 |
| BBR | 64 | yes | 0.63 / 0.97 | 0.91 / 0.93 | 0.94 / 0.94 |
| CUBIC | 64 | yes | 0.96 / 0.97 | 0.93 / 0.94 | 0.94 / 0.94 |
| Reno | 64 | yes | 0.96 / 0.97 | 0.91 / 0.94 | 0.93 / 0.94 |

Two effects are mixed here. Acknowledgements wait behind the opposite transfer, which a second class for
packets under 128 bytes removes. Overflow of the queue ends in timeouts with every sender: at 150 kB/s and 16
packets the worst download got 0.55 with CUBIC and BBR, and a small reply beside a download took up to 370 ms.

So the queue must never overflow, and something else must bound its delay:

| Bound, with a 1,000-packet queue or longer | Delay of a 1 kB reply during a download at 1 MB/s |
|---|---|
| `cwnd lock` on the route | 160 ms, the rest of the download: no effect on these connections |
| `window 20000` on the route, no receive autotuning | 71 ms, more than the 20 ms that the window implies |
| Fixed receive buffer of 125 ms at the median rate (chosen) | 84 ms |

Reno is the sender because every namespace may select it and it has no pacing timers. The chosen design:

| Rate | Up | Down | Up, both ways | Down, both ways | Reply |
|---|---|---|---|---|---|
| 83 kB/s | 0.96 / 0.98 | 0.95 / 0.95 | 0.92 / 0.94 | 0.90 / 0.94 | 178 ms |
| 250 kB/s | 0.96 / 0.97 | 0.95 / 0.96 | 0.93 / 0.95 | 0.93 / 0.94 | 89 ms |
| 1 MB/s | 0.96 / 0.97 | 0.95 / 0.97 | 0.94 / 0.95 | 0.93 / 0.94 | 84 ms |
| 3.3 MB/s | 0.95 / 0.96 | 0.91 / 0.96 | 0.92 / 0.97 | 0.90 / 0.94 | 88 ms |
| 1 MB/s, one queue | 0.96 / 0.97 | 0.95 / 0.97 | 0.90 / 0.92 | 0.91 / 0.92 | 83 ms |

Without loss, the second queue alone gains only 2-3 points in two-way transfers. It stays, because a phone
uploads and downloads at once whenever it catches up. An earlier variant did not keep up with sixteen
transfers at 20 MB/s in one worker (median 0.38-0.69); the cause was not investigated.

## Set-up time

One worker of 1,000 phones (6,000 classes) takes 1.6-1.9 s, but four at once took 52-57 s, and 8,000 phones
did not finish in 60 s. The first guess, that each new class walks the device's filters, was wrong: adding all
classes first changed nothing for one worker. A profile put 91% of the time in `flow_indr_dev_setup_offload`,
which walks a list of every class on the machine under the RTNL lock. Splitting phones over namespaces
therefore does not help. Above 3,000 phones on a host a link is one class instead of three, which is the
"one queue" row above and a ninth of the quadratic cost.

## GSO

HTB passes a 64 kB GSO packet as one burst. Limiting the servers' devices to one segment would make their TCP
stack pay per packet, which a real network card does not. Instead the router's device toward a worker
segments, and the downlink is shaped one hop later, on an ifb device. In a profile of an aggregator during
`uniform.toml`, 19% of the samples were in softirqs, most of them the emulated network's.

## Several hosts

The test hosts route only their own addresses and are slow with 1500-byte packets, so each link ends at a
relay on its fleet host. The first run there connected no phone: a new namespace inherits `arp_ignore = 1`
from the host, and the router's address is on its loopback device. The links now use no ARP.

At 10 Mbps per phone on 4-core virtual machines, uploads then took twice as long as the link allows. The relay
looked guilty, and it now runs as one process per worker, but its effect alone was not measured. The cause was
the start: the host whose workers came up first supplied 212 of the 263 counted phones. All hosts now start
their phones at the same moment, spread over T/2.

| Uploading phones on the host | Median upload, MB/s (the link allows 1.195) |
|---|---|
| 11 | 1.16-1.19 |
| 51 | 1.06 |
| 75, the slower host | 0.78-1.07 |
| 80, the faster host | 1.16-1.19 |
| 145 | 0.55-0.90 |
| 212 | 0.60 |

A saturated host moved 154 MB/s and spent 57% of its cores in softirqs, on timers and locks for each 1500-byte
packet. Allowing GSO packets up to the burst size should cut that cost, but was not tried.

## The cost per packet

A profile of `wide.toml` put 27% of all samples in softirqs, and 10% in sending and taking interrupts between
CPUs: steering by flow moved every packet that crossed the router. Now only a worker's own device steers, to
one CPU. Its shapers' timers, the acknowledgements and the server's next segments then stay there. Concurrent
runs start at different CPUs: with four runs on the same one, two reached a median of only 0.73-0.83 of the uplink.

A fast link now passes up to half of its 20 ms burst as one GSO packet, and its bucket is smaller by that much.
The slowest link sets the size: 8 segments at 10 Mbps, and 1 in `wide.toml`. The router would split a larger
packet into single segments, so the servers' namespaces size theirs with `tcp_min_tso_segs`, which leaves the
traffic between servers at 64 kB. A device counts one set of headers per GSO packet, so the phones' traffic is
read from the shapers.

| 1.25 MB/s, two runs | Up | Down | Up, both ways | Down, both ways | Reply |
|---|---|---|---|---|---|
| 1 segment | 0.96 / 0.97 | 0.96 / 0.97 | 0.91 / 0.95 | 0.91 / 0.94 | 84 ms |
| 8 segments | 0.95 / 0.97 | 0.94 / 0.96 | 0.95 / 0.96 | 0.94 / 0.95 | 122 ms |

Three rounds of `large_blocks.toml` took 0.42 server CPU seconds per update after both changes and 0.60 before,
in single runs on a busy machine. That gain is the emulation's, not the product's.

Not tried: two segments on links whose burst is two packets, which leaves no bucket for late timers. Shaping 20,000
links still takes about a minute.
