# `key-holder merge` mishandled disks of 0.3.0, and suspended jobs

**Found by** a model tester of the key holders' fixes; the last row by the author of an earlier fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Two branches of a job that 0.3.0 ran counted 9.38 instead of 15.95 | Without a version vector, the branch with lower costs passed for an earlier state | Decoding starts the vector with a fingerprint of the job's state, which the job keeps after an upgrade. Costs without any vector are skipped only if they are equal | `job_that_0_3_0_ran_in_two_branches...`, `upgraded_job_includes_only_its_own_branch...`, `different_costs_without_a_version_vector...` |
| No cost was merged from a disk on which 0.3.0 accepted the revocation of a whole token | Stored entries were validated as new ones | An entry that matches no token is skipped, with a warning that names the token's id | `merge_accepts_a_revocation_of_a_whole_token_from_0_3_0` |
| A later state of a suspended job counted twice | `resume_job` needed the job's own link | The merge replaces that link. A resumed job is archived again only if it has become another branch | `later_state_of_a_suspended_job_counts_once`, `resumed_job_counts_beside_its_later_state...` |
| An identical directory of 0.3.0, merged into the key holders that were upgraded from it, doubled every cost. A tester of the first fix found this | Its lineage id is empty, and the upgrade draws a new one, so the fingerprints were never compared. The first fix's test gave both one id | The empty id counts as that of an upgraded lineage | `directory_of_0_3_0_adds_only_another_branch...` |

Each test has a case that fails without its fix.

**Rejected.** Comparing only costs would still count once two branches that charged the same clients equally. Revoking the whole token's id instead could revoke a grant that is in use.

**Still open.** Of an ended job, 0.3.0 kept only each client's cost. Two branches that it ended with equal costs leave identical archives, like two replicas of one history, so they count once. No fix is possible.
`test_branches_that_0_3_0_ended_with_equal_costs_count_in_both` is expected to fail.

**Cost.** A lagging directory of 0.3.0 cannot be told from a branch, so its job counts twice. An upgraded job's record grows by 80 bytes, and a private job's end reads its account's archived costs.
