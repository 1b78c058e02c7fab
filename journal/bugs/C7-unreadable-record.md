# C7: a replica with an unreadable record exited at every start

**Found by** a model tester of data integrity, on Btrfs, where all corruption is reported as EIO.

**Cause.** Only wrong bytes counted as corruption. **Fix.** The errors that mark a [blob as corrupt](C7-damaged-files-not-repaired.md) do so for the record, the promise and `committed.json` too.

**Test.** `test_unreadable_state_file_is_replaced_like_a_corrupt_one` in `tests/replication/test_service.py`: on 4d3e2e4 the replica ends with the OSError.
**Original script:** `unreadable_record_crash_loop` passes. **Cost:** none.
