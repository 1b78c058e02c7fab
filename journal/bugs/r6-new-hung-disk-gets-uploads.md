# An aggregator with a hung disk kept getting uploads

**Found by** a model tester of the core, with `hung_aggregator_is_not_evicted`. A plain job ran at half its rate.

**Cause.** The leader only printed the disk probe's result. The aggregator held no complete update, so no seal failed at it.

**Fix.** It counts as draining while the write hangs, so clients and gatherings use it last. An eviction would have ended at the next link probe, which needs no disk.

**Test.** `test_aggregator_with_a_hung_disk_gets_no_new_uploads` in `tests/deterministic/test_concurrent_jobs.py`. **Cost:** none.
