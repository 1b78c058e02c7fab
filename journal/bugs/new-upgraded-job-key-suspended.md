# The key of a job of 0.3.0 was suspended at its end, not deleted

**Found by** a model tester of upgrades. `key-holder jobs` listed the finished job for 63 s, and `--suspended` listed it afterwards.

**Cause.** Only a key's own lineage deletes it, and a key of 0.3.0 has no `lineage_id`.

**Fix.** The leader that first claims such a key stores its lineage in the job's `key_lineage_id`, in the commit that stores the recovery key.
A restored cluster has another lineage and claims none of the backup's jobs, so it still only suspends the key.

**Test.** `key_without_a_lineage_survives_a_restore_and_is_deleted_at_its_job_s_end` in `tests/key_holder/test_suspension.py`.

**Cost.** One optional field in a job's record. A job that ends before its first claim still has its key suspended, and no node has that recovery key.
