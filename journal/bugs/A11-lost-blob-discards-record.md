# A11: a leader discarded its record because an old blob was lost

**Found by** a model tester of operations. All three copies of a finished job's patch were damaged. Leaders discarded their records in turn, and the service halted.

**Cause.** A replica drops an uncommitted record whose new blob is lost, because no peer could ever store it. The test took any lost blob, and a leader is ahead of its followers in every commit.

**Fix.** The replica asks its peers whether their records reference the lost blobs, and drops its own only if a majority of its lineage is older and lacks one. It cannot compute that itself,
because after a restart it no longer knows what its record added.

**Test.** `lose_every_copy_of_an_old_blob` in `tests/replication/test_simulation.py`. It halts with the old rule, the planted bug `any_lost_blob_discards_a_record`.
**Original script:** `lost_old_patch_halts_service` passes. **Cost:** none.
