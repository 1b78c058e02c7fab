# New: a coordinator that filled an empty disk does not rejoin after an expiry (open)

**Found by** a model tester (`empty_replica_keeps_expired_blobs`). Recovery filled a new disk of 60 MiB. `retained_job_count` then shrank the data to 25 MiB, but 150 s later that coordinator still held 59 MiB and failed with ENOSPC.
The same disk suffices if it starts after the expiry. No data is lost, but redundancy is.

**Cause.** `is_superseded` in `replication/superseded_blobs.py` requires the lineage of the replica's record. A replica that has stored no record has none, and keeps every blob until its recovery ends. The fix of G7 does not cover this.

**Not fixed.** No fix was attempted, and the script was not run again. A disk that has lost only its record must keep its blobs, so recovery would have to store the lineage before its first download, and let a committed record of that lineage supersede them.

**Tests.** `test_empty_replica_that_filled_its_disk_recovers_after_an_expiry` in `tests/replication/test_full_disks.py` is expected to fail. It starts from a disk with expired blobs and no record, and passes with an empty disk of the same size.
A fix that stores the lineage must add it to that disk.
