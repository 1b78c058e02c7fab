# New: a job lost its clients while its last upload still advanced

**Found** while checking a model tester's lead, that a trickling upload keeps a job in progress for ever. The opposite showed: with an uplink of 2 kB/s, a job of priority 100 was blocked halfway through the upload that it needed.

**Cause.** An upload counted only while its connection was open, and a client on a saturated link reconnects often. Its check-ins also arrive late, so it looked absent, and its job infeasible.

**Fix.** Aggregators report `upload_idle_seconds`, the time since an incomplete upload gained a byte. A job is uploading while that is within its timeout, and is not judged infeasible meanwhile. An open connection alone no longer counts.

**The lead.** A connection that delivered no byte did not keep a job in progress, before or after the fix. A job whose other clients hung kept them until the slow upload ended.
An upload now counts only while the uploads, the updates and the clients that are not stalled can reach `min_updates` together (`test_a_job_with_hung_clients_gives_them_up_during_a_long_upload`).
A modified client whose update the round needs can still lengthen it at will, with a byte per timeout. A minimum rate would take a slow link for a stall.

**Tests.** The last four of `tests/deterministic/test_allocation.py`. At 1 kB/s no byte of the upload reached the aggregator, so the job gave up its clients, and the test does not use that rate.

**Cost.** A job whose client dies during an upload is blocked up to one timeout later. During a rolling upgrade, uploads at an aggregator of 0.5.0 count only when they are complete.
