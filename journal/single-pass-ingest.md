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
