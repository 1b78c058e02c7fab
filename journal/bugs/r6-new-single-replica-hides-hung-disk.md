# New: status did not name the hung disk of a single coordinator or key holder

**Found by** a model tester (`single_replica_hides_hung_disk`). After 40 s of a hung `fsync`, status showed a healthy leader, or advised checking the firewalls.

**Cause.** Only a replica with peers probed its disk, since the probe was built for handovers.

**Fix.** Every replica probes. A single one has no follower to resign for, so only its status changes.

**Tests.** `test_status_names_the_hung_disk_of_a_single_replica` in `tests/deterministic/test_single_coordinator.py`. The script passes, also with `--key-holder`.

**Cost.** A single replica syncs one byte twice a second, and a write can wait for that, as with peers.
