# New: a full disk ended the JavaScript client

**Found by** a model tester of clients, with `full_disk_ends_javascript_client`. The client exited with ENOSPC while it stored the position of a reply.

**Cause.** `writeRecord` marked no error as retryable.

**Fix.** ENOSPC and EDQUOT are retried with backoff. The position, a refused credential and a charge stay in memory only if their write has succeeded.
Otherwise a retry would find the round paid, and send an update whose cost is not durable. After a failed charge the round is trained again.

**Test.** `tests/javascript/test_full_disk.py`, and "a charge whose write has failed is not paid, and its retry is durable" in `tests/javascript/faults.test.mjs`. The script passes.

**Cost.** Unlike `fedlap client`, it keeps its invitation while the disk is full.
