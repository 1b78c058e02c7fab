# New: the disk error of an abandoned prefetch blocked a readmission

**Found by** a model tester (`failed_prefetch_blocks_readmission`). A follower's disk filled during a submission, which the operator ended. With space again, status still reported ENOSPC, and an excluded coordinator was not readmitted.

**Cause.** A regression of the [fix of G7](r6-G7-full-disks.md), which set `write_error` for a failed `Prefetch`. Only a stored record or a saved commit cleared it.
A leader repeats an `Accept` until it succeeds, but can abandon a `Prefetch`, and an idle cluster commits nothing. A change of the exclusion needs followers without a disk error.

**Fix.** The error of a prefetch expires. The periodic probe clears it if it succeeds, no prefetch has failed for 5 s and no download runs. The error of a promise or a record stays as before.

**Tests.** `test_abandoned_prefetch_on_a_full_disk_does_not_block_a_readmission` in `tests/replication/test_full_disks.py`. It also checks that the error stays while the leader repeats its request. The script passes.

**Cost.** No disk operation is added. After an abandoned prefetch, a disk with space for the probe but not for that blob reports no error until the next write fails.
