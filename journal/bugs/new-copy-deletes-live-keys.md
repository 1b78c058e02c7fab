# A restored copy still deleted the keys of the running original

**Found by** a model tester of the fixes of [lineages](A1-younger-history-overwrites.md) and key deletion, in two ways. Each paused the original's job with `key_lost`.

| Trigger | Cause | Fix |
|---|---|---|
| The copy got a job with the id of the original's. The fix of refused submissions had introduced this | Key holders know a key by its job's id, and a submission took any bound key for its own abandoned attempt | It deletes only its own lineage's key, or an unclaimed one of its cluster. Otherwise it answers 409 with two remedies |
| With `retained_job_count`, the original never claimed a new job | The leader waited for the number of jobs to change, and an expiry cancelled the addition | It compares the jobs themselves |

**Tests.** `tests/key_holder/test_key_deletion.py`: `submission_spares_the_key_of_another_cluster_s_job_with_its_id` and `job_is_claimed_although_its_submission_expires_another`.
Both fail without the fix, and the tester's scripts pass.

**Cost.** For about a minute after a restore, a lost masked job's id cannot be used again.
