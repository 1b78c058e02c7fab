# A8: a slow clock skipped the scrub

**Found by** a model tester of durability. A coordinator that started with its clock 120 s behind left a corrupt blob unrepaired.

**Cause.** A blob whose file time was after the start counted as written, and so hashed, by this process. The check before an acknowledgement had the same test.

**Fix.** Both use the list of blobs that existed at the start. The garbage collector also reads file times, but only for blobs that nothing references or pins.

**Test.** `test_blob_of_an_earlier_process_is_scrubbed_although_the_clock_is_behind_it` in `tests/replication/test_service.py` times out on 4d3e2e4.
**Original script:** `slow_clock_skips_scrubbing` passes. **Cost:** one listing of the blob directory at each start.
