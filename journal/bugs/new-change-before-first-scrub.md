# A blob that changed before its first scrub counted as verified

**Found by** a model that fixed [the scrubber](new-unreadable-blob-stops-scrub.md). A blob that was overwritten within about 2 s of its commit was repaired only by a read, a restart or
the scrub after 6 hours, although the manual promises a scrub after a change. The interval grows by 2 s per 1,000 live blobs.

**Cause.** The scrubber skips blobs that its process hashed while writing them, but took the file's fingerprint at its own first pass.

**Fix.** The writer records the fingerprint. The scrubber hashes every file that has another one, or none on record.

**Test.** `first_scrub_hashes_only_the_blobs_that_changed_since_their_write` in `tests/replication/test_service.py` fails without the fix.

**Cost.** One `fstat` per durable write. A blob of an earlier process that a reader has hashed is hashed once more.
