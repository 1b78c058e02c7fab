# B7: masked spool files outlived their round

**Found** before this round's tests, as N14. The files of masked uploads were kept for reuse until the job's end, with only their first page
zeroed. The promise is that no single update outlives its round, and the key holders have every mask's seed.

**Fix.** The reuse is removed: every spool file is closed with its round. Zeroing a whole file would have cost about as much as a new one.
Idle files also took disk space that no limit counted ([C4](C4-oldest-round-without-space.md)).

**Test.** `no_spool_file_outlives_its_round` in `tests/aggregator/test_masked_uploads.py` replaces the test of the reuse. On 4d3e2e4 the file
was still open after 120 s.

**Cost.** Not measured again. [The roofline](../masked-roofline.md) has the gain that is now lost: 7 to 22 ms per update of 50 MB in a whole
aggregator, and 60 to 100 ms for the files alone.
