# New, open: a replica that is slower than the commits does not rejoin

**Found by** a model tester, with `slow_recovery`: six jobs with rounds of about a second, and a delayed `fsync` on one coordinator, which is restarted.

| Delay | Result, one run each |
|---|---|
| 100 ms | It followed about 10 s after its start |
| 300 ms | Still recovering after 90 s. Two passes failed, after 34 s and a further 56 s, with "cannot obtain blob" |
| 300 ms, all jobs paused | It followed 40 s after the pause |

**Cause.** Recovery copies one record with all its blobs. The peers delete a blob within 2 s of the commit that releases it, so a long pass fails, and the next starts from a later record.
Six downloads of two `fsync` calls each store at most 10 blobs a second at 300 ms. The jobs added more, so each pass is longer. Meanwhile three coordinators tolerate no further failure.

**No fix was tried.** More parallel downloads would only move the threshold. Peers that keep a record's blobs for a recovering replica would let the pass end,
but that delays the deletion of mask seeds and the release of disk space for as long as a slow disk needs. It requires a bound, and a planted unsafe variant in the simulation.

**Test.** `tests/replication/test_slow_recovery.py`: the replica recovers once the commits stop, and the case with commits is expected to fail.
