# New: a coordinator that filled an empty disk did not rejoin after an expiry

**Found by** a model tester (`empty_replica_keeps_expired_blobs`). Recovery filled a new disk of 60 MiB. `retained_job_count` then shrank the data to 25 MiB, but 150 s later that coordinator still held 59 MiB and failed with ENOSPC.

**Cause.** `is_superseded` in `replication/superseded_blobs.py` required the lineage of the replica's record. A replica that has stored no record has none, and kept every blob until its recovery ended.

**Fix.** The record that a recovery quorum has chosen takes its place: a committed record of that lineage, at that position or later, supersedes the blobs.
A disk that has lost only its record is as safe as before, because the end of the same recovery would release the same blobs. So the lineage need not be stored first, as I had assumed.

**Tests.** `test_empty_replica_that_filled_its_disk_recovers_after_an_expiry` in `tests/replication/test_full_disks.py`, and two weaker rules that the simulation catches: any position, and any lineage. The script passes.

**Cost.** None.
