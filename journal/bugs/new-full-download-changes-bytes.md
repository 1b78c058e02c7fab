# One download URL has other bytes in a later job

**Found by** a model tester of clients. `/v1/revisions/DIGEST/full` had 55,235 bytes in a job and 82,261 in its continuation, although the response is marked immutable.

**Cause.** The URL names only the revision, but its encoding depends on the job's grid and stored snapshots. Both bodies decode to the same block. By reading, a download that resumes from the other
body fails its checksum and starts again, so no wrong block is installed.

**Fix.** None was tried. The path would have to name the job, which changes the protocol for every client and cache.

**Test.** `test_full_patch_of_a_revision_is_equal_in_a_continuation` in `tests/aggregator/test_revisions.py` is expected to fail.

**Cost.** None.
