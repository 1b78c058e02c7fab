# New: a recovery waited for a silent source's timeout on every blob

**Found by** a model tester (`recovery_keeps_asking_silent_source`). With the source paused, a recovery copied 1.8 blobs a second instead of 74, although three peers had them all. Status said "lacks 0 blobs" throughout.

**Cause.** Each download asked the source first, even if it had just failed. The next peer then delivered, so the pass never failed and never chose another source. Status counted only the blobs of the replica's own record.

**Fix.** Failed peers come last. One download every 10 s asks a failed source first, because only a success ends the follower's report that it cannot download from the leader.
While a replica recovers, its count includes the blobs that it is downloading. That count can rise while it still reads index blobs.

**Tests.** `tests/replication/test_silent_source.py`. The script passes.

**Cost.** For up to 10 s after one failed download from the leader, a follower asks the other peers first, which adds a round trip.
