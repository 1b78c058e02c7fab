# Status did not name an aggregator that damaged every spool file

**Found by** a model tester of the [verified spool](A6-unverified-spool.md), by reading. The job continued, and status had no problem.

**Cause.** Each drop of a damaged update renews the incarnation, which ends an eviction, and the disk probe only writes.

**Fix.** Three damaged uploads within 10 minutes are `aggregator_disk_failed`. Fewer show only in the log and the metrics. Clients leave such an aggregator, so a fleet of six caused only one.

**Test.** `aggregator_that_damages_every_spool_file_is_named`: no problem without the fix. **Cost.** None.
