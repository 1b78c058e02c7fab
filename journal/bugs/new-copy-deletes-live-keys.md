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

## An original that was silent for a minute

It lost the keys of its unended jobs, and so did a restore that was undone. No evidence helps: in an undone restore the aggregators have joined the new lineage, and it may
have run jobs, exactly as after a real loss. The runs differ only in whether the former disks still exist, so the key now depends on those disks.

A registration returns a recovery key, derived from the job's private key. The coordinators keep it until the job ends, and every job in a backup has ended.
Any history but the one that ended the job only **suspends** a key: the key holders encrypt its record and blobs with the recovery key (AES-GCM), archive its costs, and delete the rest.
A claim with the recovery key undoes both in one record, so no round is released twice and no cost counts twice. Meanwhile requests for the job get 503, so it waits instead of pausing.
The 60 s now only spare a running original an interruption. A job of an earlier release gets its recovery key with its first claim.

`tests/key_holder/test_suspension.py` shows it: the keys did not return without the fix. With real processes, a job continued after its key had been suspended, and `restore-leaves-job-key` passes.

**Cost.** For about a minute after a restore, a lost masked job's id cannot be used again. Former data directories that are kept after a restore, together with a key holder's disk,
still give the key, until `key-holder end-job`. Key holders keep up to 256 ciphertexts. Both states have optional fields.
