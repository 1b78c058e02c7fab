# Tests that the cost ledger, the key lifetime and the fleet's sample changed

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

## Budget planning

`coordinator/test_budget_planning.py` now connects the key holders' leader to the planner without a network. [The design](../fleet-sample.md) has the reasons.

| Former test | Now |
|---|---|
| The total limit, reservations, cancelled jobs, spending above the mean, absent clients, the id of a lost job | The same file. "The job finishes" became: its cost fills the budget without exceeding it, or the key holders accept every round |
| `a_job_without_budget_says_so_after_a_wipe_...` | Unchanged, in `test_budget_shortage.py` |
| Three tests of `updates_that_no_key_holder_saw`; in `aggregation/test_planning.py`, two of a cancelled job's open rounds | `a_plan_fits_clients_that_paid_for_updates_which_no_key_holder_saw`. A report includes the account's earlier jobs. The plan uses reports instead of assuming that a cancelled cohort has paid |
| `a_total_limit_includes_two_jobs_updates_that_no_key_holder_saw` | Deleted with `earlier_total_cost`. Unseen costs of two accounts are no longer added; the plan takes the larger, and round 1 waits if that was too hopeful |
| `reported_costs_outlast_...`, the expected failure `reported_costs_of_offline_clients_outlast_a_failover`, `a_new_leader_counts_the_offline_clients_...`, `a_new_leader_plans_with_the_stored_costs_of_a_paused_job` | `test_budget_shortage.py`: `offline_clients_and_their_budgets_outlast_a_restart_of_every_server`. The sample does not belong to a runner, so a pause does not touch it |
| Unit tests of the census, of `ClientCharges` and of stored counts; `reports_during_a_pause_do_not_accumulate_quantiles` | `aggregation/test_fleet_sample.py`. No count or quantile is in the record |
| `a_job_spends_nothing_until_...`, `revoked_clients_do_not_open_round_1`, `clients_that_are_revoked_while_a_job_waits_...` | `round_1_waits_until_enough_unrevoked_clients_have_checked_in` |
| `test_report_retention.py`: `a_revoked_subjects_false_costs_refuse_no_job` | `a_revoked_subjects_false_budget_refuses_no_job` |
| `aggregation/test_planning.py`: origins that have not ended, are spent, or spent less than planned | Moved here, because costs no longer follow from a descriptor. `count_absent_clients` has one count of present clients, without the revoked |
| `test_feedback.py`: `every_refusing_client_is_counted_...` | 11,000 refusals are estimated within 10%. Up to 2,048 are exact |
| `test_fleet_model.py` | Its two expected failures pass. A harder case is the new one |
