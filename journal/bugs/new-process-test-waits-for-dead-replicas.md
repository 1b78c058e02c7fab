# A test with real etcd members hung during its setup

**Found by** a model, and reproduced in the eighth run of `tests/replication/test_processes.py`.

**Cause.** `reserve_base_port` excluded only the ports of other tests. Another cluster on the machine listened in the range, all replicas exited, and the test waited for a leader until its timeout.

**Fix.** The reservation probes the whole range, and a wait fails at once if a replica has exited with an error.

**Test.** `wait_ends_if_a_replica_cannot_bind_its_port`.

**Cost.** None for the product.
