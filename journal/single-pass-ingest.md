# One pass over an update, and why the spool stays

## Problem

An aggregator of release 0.4.0 spent 381 CPU ms on a dense update of 52 MB. The primitives need 25. The [tree hash](format-5.md) had removed the
second SHA-256 and both CRC passes, but a fold still read each update back from its file and hashed it again.

## What each change gained

One aggregator, 60 clients, two rounds of 40 s, on four cores of a host with a load average of 30 to 45. Each figure is one run under `perf`, and includes
about 12 ms for the emulated links and 25 ms of the event loop, most of which does not depend on the update's size.

| Change | CPU ms per update | In the profile |
|---|---|---|
| Before | 207 | |
| [TLS records in a kernel](tls-records.md) | 180 | Receive steps 94 to 69 |
| One masked update per fold call | | Page faults and `munmap` 38 to 8 |
| One kernel call per buffer for the range check's samples | | |
| Fold from the receive buffer, and [no probes on clean links](parallel-ranges.md#probes-on-clean-links) | 130 | Fold threads 37 to 0.5; the receiving thread gains 8 |

- The page faults were not those of the spool, as I had assumed. A fold held eight slices of 5 MB, which exceeded glibc's trim threshold, so the heap shrank after
  every call. One slice at a time needs no buffer pool, and so no buffer that could keep an update beyond its round.
- [aggregator-fold.md](aggregator-fold.md) found that folding on arrival loses clearly. That holds for plain updates, whose sums are 800 MB. Masked sums are 80 MB, and
  their kernel adds one update per pass anyway.

`journal/experiments/aggregator/receive_path.py` in 5ec8c67f runs only the receive path, with 32 uploads of 51 MB over TLS. CPU ms per update in three alternating runs on the
same busy host, which resolve no difference below about 10 ms:

| Variant | ms | Outcome |
|---|---|---|
| **Shipped** | 74, 117, 86 | |
| The record loop in Python, on the same OpenSSL | 81, 116, 79 | Not resolved here. [By itself](tls-records.md) it costs 7 to 22 ms more |
| Fold from the file | 85, 82, 86 | Not resolved here. In the profile it costs 29 ms more |
| The same, with eight slices at a time | 105, 111, 112 | 25 ms more |
| Reused files, overwritten with zeros after their round | 70, 63, 66 | Rejected, see below |
| Buffers of 2 MiB | 74, 68, 69 | Rejected. Run at the same time as the shipped design: 65 against 70 at 51 MB, but 18 against 17 at 8 MB |
| No spool | 56, 67, 58 | Rejected, see below |

Reused files gain only while the page cache holds a whole round, and a full-size round is larger than an aggregator's memory. Their zeros would also double the disk's writes.
Encrypting the files in place of the zeros would cost about as much as it saves (computed: 3.4 ms against 7). `O_DIRECT` took 4 ms against 11, but blocks the receiving thread
for the disk, and makes even a short round write every byte.

## Folding from the receive buffer

A segment records how far it contains each arriving upload. It declines a piece while a seal reads it, or if its lock is busy for 2 ms, and then gets the rest of that upload
from the file, as before. So the file is read only to subtract an upload, to rebuild a segment or to catch up, and each such read is verified.
Damage to a file that is never read no longer costs its client a second upload.

## With and without a spool

[The variants](experiments/aggregator/sitecustomize.py) ran at the same time on [one scenario](experiments/aggregator/spool_designs.toml): updates of 2.6 MB, 5% reconnects, 3% dropouts and two
aggregator kills in 14 rounds. All passed the audit.

| Design | `effective_ratio` | Longest round, s | Uploaded MB per counted update | CPU ms per counted update |
|---|---|---|---|---|
| **Spool** | 1.08 | 7.3 | 2.8 | 36 |
| No spool | 2.22 | 44.5 | 7.2 | 69 |
| Spool in memory | 1.12 | 7.7 | 2.8 | 38 |

Without a file, one abandoned prefix cannot be subtracted, so the aggregator loses its sums and all its clients send again. A kill costs the same in every design,
because the spool does not survive it. A spool in memory gains nothing, and paced uploads all end together, so it needs a whole round: 9.6 GB at full size.

## Result

**The goals of 90 and 18 ms are missed.** `large_blocks.toml`, shortened; the aggregators' CPU ms per counted update:

| Conditions | Update | 0.4.0 | Now |
|---|---|---|---|
| Both at once on the same four cores of a busy host; one node of each role; 70 clients, 2 rounds of 48 s | 52 MB | 357, 336, 372 | 215, 215, 190 |
| The same with 150 clients, 3 rounds of 20 s | 8 MB | 63 | 40 |
| Alone on those cores, under `perf`; 100 clients, 3 rounds of 60 s; 200 clients, 4 rounds of 20 s | 52 MB; 8 MB | | 150; 37 |
| Alternating on a 32-core machine; 9 cores, 2 rounds of 36 s | 52 MB | 405, 415, and a timeout | 302, 296, 242 |
| The same; 3 cores, 4 rounds of 20 s, one aggregator | 6 to 8 MB | 77, 76, and a timeout | 44, 47, 44 |

I spoiled the last two rows by running several simulations on one disk and host at once, and two more beside the new commit only. Commits took 4 to 12 s there. All servers together took
0.38 to 0.48 s per dense update, against 0.57. No run on an idle machine exists.

The 150 ms are: interpreter 46, new and written file pages and their deletion 30, emulated links 18, OpenSSL 10, socket calls 10, BLAKE3 10, fold and samples 8, wake-ups 6, and 12 of others.
The event loop has 31 of them, for about 18 requests per update. At 8 MB it has 12 of 37, and the receive path alone takes 15 to 19.

- New page-cache pages cost 1 ms per update with rounds of 3 GB, and 13 to 15 ms in later, larger runs. This virtual machine reports free pages to its host, which may be why.
  The files are now rarely read, so dropping their pages after writeback is the next thing to try.
- A starved emulator still probes parallel connections, because its first parts are slow: 15 `PUT` requests per update in the first row's last run, and 3 in the third row.
  I blamed retransmissions in slow start, and counted loss per request. Only 29 of 995 requests had any, so that change is not shipped.

### Twice the aggregators

`benchmarks/overload.py` gives each aggregator a core of its own. Clients send up to 8 MB every 3 s, and fewer stripes under overload, about equally in both sizes.

| Counted updates per second | One aggregator | Two | Ratio |
|---|---|---|---|
| A whole core each, 500 clients, beside the simulations above | 24.4, a timeout, 27.1 | 35.5, 31.5, 34.0 | 1.3 to 1.5 |
| A fifth of a core each, 100 clients, one run | 5.4 | 9.6 | 1.8 |

The goal of 1.9 is not shown. In the first row two aggregators spent 39 to 49 ms per update and one 30 to 35, and the two were only 66 to 82% busy, so something else limited them. I did not find what.
