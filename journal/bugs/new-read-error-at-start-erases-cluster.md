# A start during read errors erased the cluster

**Found by** a model tester of the core. Three coordinators started while reads failed with `EIO` for 10 s, as on shared storage. They came up without jobs, overwrote their intact records, and deleted all blobs 120 s later.
Key holders share the code.

**Cause.** An [unreadable state file](C7-unreadable-record.md) got the value of an absent one. The guard against [lost records](A3-promise-without-record.md) relied on the promise, which was unreadable too.

**Fix.** A replica without a record reports whether it found a corrupt or unreadable state file. No new lineage, empty or restored, begins beside it: recovery halts with `lost_record`.
While recovery is halted, the replica reads those files again, and reloads its state once one is intact. A majority of one lineage still repairs it.

**Test.** `tests/replication/test_unreadable_state.py`: five of six cases fail without the fix.

**Cost.** `ReplicaState` has one more field. A restore halts until the data directories with damaged records are moved away, as its procedure requires.
