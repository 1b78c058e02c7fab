# `key-holder merge` mishandles some disks (open)

**Found by** a model tester of the key holders' fixes; the last row by the fix's author. No fix was attempted. Each test is expected to fail.

| Symptom | Cause | Test |
|---|---|---|
| Two branches of a job that 0.3.0 ran count 9.38 instead of 15.95 | `merge_costs` calls `includes` for records that do not identify their branch | `test_job_that_0_3_0_ran_in_two_branches_counts_in_both` |
| No cost is merged from a disk on which 0.3.0 accepted the revocation of a whole token | Stored entries are validated as new ones | `test_merge_accepts_a_revocation_of_a_whole_token_from_0_3_0` |
| A later state of a suspended job counts twice | The job can still become another branch | `test_later_state_of_a_suspended_job_counts_once` |
