# new: one stale update caused two resyncs of its block

**Found by** a model tester who compared `test_resync_after_a_stale_update_survives_a_full_disk_and_a_kill` with 0.5.0's. Its assertion had been weakened to two resyncs. There is no script.

**Cause.** After a restart the client resynced the stale block, and also queried the outcome of the update that it had not yet deleted. The answer "stale" started a second full download.

**Fix.** That answer starts no resync if the round was committed, and the block already stale, when the update was restored.

**Test.** The same test, which asserts one resync again.

**Cost.** None.
