# Tests that the cost ledger and the key lifetime changed

Paths are below `tests/`. [The ledger](../cost-ledger.md) and [the lifetime](../key-lifetime.md) have the designs.

## `key_holder/test_merge.py`

| Former test | Now |
|---|---|
| `merge_of_a_copy_of_the_same_history_adds_nothing`, `revocations_are_merged_although_the_costs_must_wait`, `copy_from_the_middle_of_a_job_adds_nothing_after_its_end` | `copies_of_the_own_history_add_nothing_during_or_after_the_job`. A merge during the job is no longer refused. After its end the costs are compared, not the record, which may gain entries that count nothing |
| `directories_of_one_history_give_its_latest_costs_in_any_order`, `job_that_has_ended_only_in_the_later_directory_counts_once`, `uncommitted_batch_of_a_stopped_leader_does_not_double_its_job` | The first, with all three directories in every order. Lineage ids no longer enter a merge, so those parameters are gone |
| `old_copy_in_which_the_job_ended_without_another_round_adds_nothing`, `later_state_of_a_job_replaces_the_costs_of_the_running_old_copy` | `later_state_of_a_job_replaces_the_costs_of_an_old_copy_and_deletes_its_key`. A directory's running job is merged as if it had ended, so the copy "released" above is the first case |
| `branch_with_the_same_costs_as_the_own_one_is_added`, relayed | The relay in `job_that_ran_in_two_merged_branches_counts_in_both` |
| `copy_that_released_a_round_again_without_a_new_batch_is_added` | `copy_that_released_the_same_selection_again_is_added`; its formats without a version vector are `test_migration.py`: `different_archives_of_format_2_count_as_branches` |
| Four tests of branches of 0.3.0, and the expected failure `job_of_a_lagging_directory_of_0_3_0_counts_once` | `test_migration.py`, which passes. An upgraded job no longer continues |
| The expected failure `branches_that_0_3_0_ended_with_equal_costs_count_in_both` | Deleted. The two directories have the same bytes, and a repeated merge must add nothing. No statement depends on it any more; the changelog states the limit |
| Four tests of suspended jobs | No key is suspended. Their merge of a later state is the third row |
| `costs_of_an_uncovered_continuation_mark_their_account` | The mark is gone. Its situation is `coordinator/test_origin_coverage.py`, case `lost_before_a_restore` |

## Keys

| Former test | Now, in `key_holder/test_key_deletion.py` |
|---|---|
| `restore_deletes_the_keys_of_jobs_that_are_newer_than_the_backup`, `restored_copy_deletes_no_key_while_the_original_cluster_runs`, `undone_restore_regains_the_keys_of_its_jobs`, and `test_early_backups.py` | `keys_outlast_a_restored_copy_and_expire_only_without_the_original`. The expiry does not depend on the backup |
| `claim_outlasts_an_outage_of_the_key_holders` | `clock_step_does_not_age_a_key` |
| `costs_count_once_during_and_after_a_suspension`, `suspension_stores_no_secret_...` | `key_expires_after_30_days_of_uptime_and_its_job_can_be_continued` |
| `end_job_of_a_suspended_key_keeps_the_live_key_with_its_id`, `claim_waits_for_the_end_of_another_job_with_its_id` | `key_of_a_failed_attempt_is_deleted_with_its_job`: the two keys have different names |
| `submission_spares_the_key_of_another_cluster_s_job_with_its_id` | The submission succeeds with its own key, instead of being refused |
| `no_backup_has_a_recovery_key_...`, `key_without_a_lineage_...`, and `test_randomness.py`: `running_job_of_0_3_0_keeps_its_released_draws_...` | Deleted: no recovery key exists, and the upgrade deletes old keys (`test_migration.py`: `running_job_keeps_its_costs_and_loses_its_secrets`) |

## Others

| Test | Change |
|---|---|
| `coordinator/test_unrecorded_account.py` | Is `test_origin_coverage.py`. Its expected failure disabled the mark, so it now equals `lost_before_a_restore`. `upgrade/test_release_0_4_0.py` has the case with old data. The expired job runs on real servers |
| `test_budgets.py`: `spending_is_written_in_proportion_to_the_cohort_and_loads_whole` | `test_cost_ledger.py`: `release_writes_in_proportion_to_its_cohort_...` |
| `test_release.py`: `key_serves_one_descriptor_...` | Registers the second descriptor with the same key, because a second `create_key` gives another |
| `test_key_holder_read_errors.py`: `lost_blob_pauses_the_job` | A lost descriptor is repaired. Lost envelopes pause the job, and the next job must finish |
| `aggregation/test_planning.py` | A joint epsilon is expected only with the ledger's evidence |
| `upgrade/test_release_0_4_0.py`: `exports_verify_with_their_statements` | The old continuation's export verifies, and states no epsilon |
