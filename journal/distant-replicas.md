# A write between distant replicas

## Problem

A masked commit has three replicated writes in series: the sums, the release and the version. The key holders also write once per batch of envelopes.
Each write took one round trip for the record, one per level of index blobs, one for the other blobs, one for the commit, and with five replicas one for a confirmation.
Every request carried the whole record, and a key holder's record lists all batches of its round, so its bytes grew with their square.

The minimum is one round trip plus the transfer: at 150 ms and 1 Gbit/s, 0.15 s for a small write and 0.33 s for a version of 22 MB.

## Changes

| Name | Change |
|---|---|
| Delta | A record travels as its difference from the follower's |
| Attachments | Up to 1 MiB of new blobs, the smallest first, come with the record's first attempt. That covers the index blobs |
| Ranges | Larger blobs are fetched in up to twelve parallel ranges of 2 MiB. One connection has at most 4 MiB in flight, which is 28 MB/s |
| Token | One follower of three saves the commit without a second request. Five replicas skip the confirmation |

**The token.** A follower of three that stores a record completes the majority, but only if the leader still has it. The leader may have lost its disk and recovered from this
follower while its request was in flight. So each replica has a token that changes when it answers a recovery, and the follower saves the commit only if the request names its current one.
The same token shows that the [race of five replicas](replication-protocol.md#those-rules-are-not-enough-for-five-replicas) has not happened. Without it, both directed schedules in the suite fail.
Near peers keep two phases, whose last disk writes overlap.

## Measurements

`python -m benchmarks.replication.sites`: real processes and kernel TCP at 150 ms and 1 Gbit/s, on three cores, with a record of 50 kB. Seconds are medians of eight writes.
"Before" is f6ec775e, which already [keeps TCP windows open](sites.md). It and "All" ran twice, alternately, and agreed within 0.01 s. The others ran once, the single changes beside other runs.

| Three replicas | No blob | 10 kB | 300 kB behind two indexes | 8 MB | 22 MB behind one index | kB for the 10 kB write |
|---|---|---|---|---|---|---|
| Without open windows | 0.76 | 0.77 | 1.99 | 1.84 | 2.61 | 306 |
| Before | 0.47 | 0.65 | 1.02 | 0.96 | 1.57 | 325 |
| Only the delta | 0.32 | 0.51 | 0.88 | 0.83 | 1.44 | 43 |
| Only attachments | 0.47 | 0.48 | 0.59 | 0.92 | 1.31 | 326 |
| Only ranges | 0.50 | 0.66 | 1.05 | 0.76 | 1.02 | 327 |
| Only the token | 0.27 | 0.43 | 0.82 | 0.75 | 1.38 | 178 |
| **All** | **0.17** | **0.22** | **0.28** | **0.51** | **0.56** | **37** |
| Five replicas, before | 0.93 | 1.12 | 1.50 | 1.54 | 2.12 | 1,240 |
| **Five replicas, all** | **0.33** | **0.37** | **0.43** | **0.71** | **0.72** | **75** |

In the earlier run with five, the leader was alone at its site, and in the later one it was not.
The second follower of a site now waits up to 2 s for the first one's copy of a large blob. That cut a version from 69 to 46 MB between sites, at no cost in time.

| First commit after a leader's | SIGKILL | SIGSTOP | SIGTERM |
|---|---|---|---|
| Before | 2.8 s (2.6-2.9) | 3.7 s (3.6-3.9) | 2.4 s (2.3-2.5) |
| All, and spare connections between followers | 1.3 s (1.2-1.5) | 2.3 s (2.2-2.4) | 0.95 s (0.9-1.0) |

A resignation's timeout of 0.3 s was shorter than a new connection, and now grows with the round trip. No other timeout was changed.
My first version opened the spare connections every 5 s, which is too late for a rolling restart.

## Costs, and what was not built

- A leader's first large write opens its connections. For 8 MB it takes 2.0 s instead of 1.4 s, and for 22 MB 1.9 s instead of 3.1 s. After 85 s of idleness, a version took 0.7 and 1.0 s.
- Attachments are in base64, which adds a third to at most 1 MiB.
- On loopback nothing changed: with three replicas 7.5-8.0 ms against 7.7-8.0 ms without blobs, and 50-53 against 50-51 ms with 7 MB, in two alternating runs.
- Pushing large blobs would save one more round trip in two of a commit's writes. It needs a second resumable transfer beside the download, so it was not built.
- I first chose Zstandard with the previous record as its dictionary. But the operator chooses job ids, which share the key holders' record with the jobs' keys, so message lengths
  could reveal a key byte by byte, as in the CRIME attack. The delta matches only whole fields.
