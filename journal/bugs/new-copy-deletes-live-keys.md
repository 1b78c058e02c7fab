# A restored copy still deleted the keys of the running original

**Found by** a model tester of the fixes of [lineages](A1-younger-history-overwrites.md) and key deletion, in four ways. The first three paused the original's job with `key_lost`.

| Trigger | Cause | Fix |
|---|---|---|
| The copy got a job with the id of the original's. The fix of refused submissions had introduced this | Key holders know a key by its job's id, and a submission took any bound key for its own abandoned attempt | It deletes only its own lineage's key, or an unclaimed one of its cluster. Otherwise it answers 409 with two remedies |
| With `retained_job_count`, the original never claimed a new job | The leader waited for the number of jobs to change, and an expiry cancelled the addition | It compares the jobs themselves |
| A single key holder was unreachable for a minute, and the copy reached it first | Claims aged during the outage | A gap between two listings counts as at most 15 s |
| After key holders had run without their volumes, an ended job's key stayed | One empty listing ended the leader's polling | It goes on, every 15 s |

**Tests.** `tests/key_holder/test_key_deletion.py`: `submission_spares_the_key_of_another_cluster_s_job_with_its_id`, `job_is_claimed_although_its_submission_expires_another`,
`claim_outlasts_an_outage_of_the_key_holders` and `key_is_deleted_although_one_listing_lacked_it`. All fail without the fix, and the tester's scripts pass.

**What is left.** An original that is down for a minute beside its running copy loses the keys of its unended jobs. The copy cannot tell that from a real restore, after which they must go.

**Cost.** For about a minute after a restore, a lost masked job's id cannot be used again.
