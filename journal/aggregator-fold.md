# When to fold, and how to reduce

## Problem

Pacing makes all uploads of a round end at its deadline. An aggregator that folds only complete updates
therefore folds all of them during the seal. At full size that is 9.6 GB on a machine with 8 GB of memory,
so much of it would come back from the disk: 42 s for all of it at 230 MB/s (computed, not measured).

All figures come from the busy machine that [aggregator-ingest.md](aggregator-ingest.md) describes.

## Options

64 concurrent uploads of 20M parameters, by the command in that entry. The seal is freeze, select and
the reduce of the whole block by one aggregator, while downloads are still running.

| Variant | CPU ms per update, median (range) | Seal, s, median (range) |
|---|---|---|
| `fold-on-arrival`: each update when it is complete | 132 (114-141) | 2.05 (1.85-3.00) |
| `fold-complete-batches`: complete updates, 32 per pass | 110 (95-114) | 0.98 (0.97-1.16) |
| **Shipped**: validated prefixes, up to 32 per pass | 103 (95-148) | 0.93 (0.71-1.58) |

Folding on arrival loses clearly: it reads and writes the whole sum per update. The other two are equal
within the noise at this size, where the spool fits the page cache. The case in which it does not fit was
not measured, so the choice between them rests on the calculation above.

## Choice

The sum is split into segments, and each segment records the set of uploads that it contains. A background
task adds an upload to a segment as soon as that part has been validated. The only other operation is
"return the sum of exactly this set": it adds what is missing and subtracts what is surplus, or starts
from zero if that is less work.

- An update still counts whole or not at all. Integer sums are invertible, so the prefix of an unfinished
  or invalid upload leaves no trace. Its spool file is kept until it has been subtracted.
- A result depends only on the selection, not on what other threads or a former leader do meanwhile.
  The fence only has to map a label to one selection.
- The remaining fold happens per segment when the reduce first reads it, so it is pipelined by range.
- The cost: uploads that miss the deadline are folded twice.
- A fixed batch of 32 never folded ahead for 10 uploads, and that fold and its page faults were 24-29 ms of
  a 73 ms reduce. The batch is now half of the uploads, between 4 and 32.

## The reduce

Sums stream in tiles of 2^17 parameters. Whole ranges would need up to 32 MB per peer and range in flight.
A tile travels as 32-bit integers with a common shift when that loses nothing, which halves the traffic
between aggregators; its gain in time was not measured by itself.

| Case | Seal | Goal |
|---|---|---|
| 185 updates of 100M parameters, one aggregator | 3.2-4.8 s, 1.1 GB peak RSS | commit in 15 s, 3 GB |
| 2 x 16 updates of 100M parameters | 4.0-8.4 s | |
| 550 updates of 1M parameters, one aggregator | 0.15-0.30 s | 0.5 s |
| 2 x 10 updates of 1.5M parameters | 0.05-0.33 s | **0.03 s, missed** |

The smallest case is bound by bytes, not by the fold: each aggregator moves 9 MB through TLS on its event
loop, and a second reduce of a finished sum still took 27-50 ms. Freeze and select take 1-3 ms each. Two
equal ranges instead of 2^20 and the remainder saved 3-8 ms. The next step would be to move the reduce to
the transfer threads.
