# Small transfers belong on the event loop

## Problem

`wide.toml` on 24 cores, beside other work, collapsed from round 9 on: `effective_ratio` 1.386, coverage 0.29. A patch that
needs 2.3 s took up to 17 s. Each aggregator used 1.01 cores throughout, although it had idle transfer threads and
cores to spare. In its profile, 23% of the samples were wake-ups and context switches.

The transfer threads were designed for 50 MB bodies ([aggregator-ingest.md](aggregator-ingest.md)). With 0.5 MB on a 1.3 Mbps
link, a step moves a few TLS records, and each system call passes the interpreter lock to another core. A download also
woke a thread whenever a third of a small send buffer was free, and read up to 256 kB of the file again each time.

## Options

`wide.toml` with one aggregator, one coordinator, 400 of 1,500 phones and 7 rounds. One run each, at the same time on six cores each.

| Variant | Aggregator CPU seconds |
|---|---|
| Threads for everything | 47.4 |
| Downloads of up to 1 MiB on the event loop, with a send buffer that holds them; uploads in threads | 44.9 |
| Both directions on the event loop | 38.5 |
| **Both, with the larger send buffer** | **34.9** |

The cost: a stalled disk now stalls the event loop while it spools a small upload, and the leader then drops that aggregator. The kernel may
hold up to 1 MiB for each download. Setting `SO_SNDBUF` ends the kernel's own tuning, which would cripple a later large download
on the same connection, so `SO_BUF_LOCK` restores it.

The whole scenario on 32 idle cores then measured 1.030 with a coverage of 0.418, and the aggregators used 973 CPU seconds instead of 1,839. The
two runs had different cores and load, so only the table isolates the change.

The first run also showed that a host's CPU misses this kind of saturation. An aggregator now reports the higher of its host's and its event
loop's busy share.

## The leader

That second run had a commit of 4.6 s, from an unprovoked failover. The leader used 0.9 cores throughout and was silent for over 1.2 s
during an announcement to 3,400 clients. About a third of its event loop's samples were TLS handshakes of idle phones, 128 a second, of which
a round invites 314. Two changes, after which three runs had no commit over 0.8 s: the followers' timeout is at least 1 ms per invited
client, and idle phones ask at most 75 times a second in all while the cohort is full.
