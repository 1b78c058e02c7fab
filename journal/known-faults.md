# The known faults of release 0.1.0, and the test of each

An independent check of 0.1.0 listed these faults. A model that had written none of the fixes matched each one with a
test. Names omit `tests/` and the prefix `test_`.

Most tests import modules that 0.1.0 lacks, so they cannot show that they failed there. A1 to A5 were therefore
repeated with real processes on both releases ([promise-check.md](promise-check.md)), and C1 to C7 with the original
chat files and templates, which now give the right counts. B, D and the rest of C and E were matched by the tests' names
and, where a name left doubt, their text. They were not run against 0.1.0 in this check.

## A. Broken promises

| | Fault | Test |
|---|---|---|
| A1 | Clients follow a deposed leader back to a replaced job | `client/test_check_in.py`: `former_leader_that_announces_a_replaced_job_is_ignored`; `deterministic/test_promises.py`: `clients_ignore_the_job_of_a_deposed_leader` |
| A2 | A backup holds a record that no majority accepted | `deterministic/test_deposed_leader.py`: `backup_of_a_deposed_leader_lacks_the_version_that_no_majority_accepted` |
| A3 | An old disk outranks a restore | `deterministic/test_deposed_leader.py`: `restore_outranks_an_older_surviving_disk_and_clients_follow_the_restored_cluster` |
| A4 | A deposed leader acknowledges a command | `deterministic/test_deposed_leader.py`: `deposed_leader_acknowledges_no_command_and_answers_no_read` |
| A5 | A kill loses a pending resync | `client/test_machine.py`: `resync_after_a_stale_update_survives_a_kill` |

## B. Partial failures

| | Fault | Test |
|---|---|---|
| B1 | Aggregators cannot reach each other | `deterministic/test_readmission.py`: `rounds_continue_through_each_partial_failure_and_the_aggregator_returns` |
| B2 | One aggregator's link is slow | `deterministic/test_partial_failures.py`: `job_continues_through_a_partial_failure` |
| B3 | The leader's fsync hangs | The same test |
| B4 | Followers cannot connect to the leader | The same test |
| B5 | The leader reaches no aggregator, or no client | The same test |
| B6 | Clients that never load keep others out | `coordinator/test_service.py`: `clients_whose_load_blocks_do_not_keep_working_ones_out`; `coordinator/test_fleet_model.py`: `clients_that_never_load_do_not_stop_the_job` |
| B7 | A commit's cost grows with history | `coordinator/test_history_cost.py`: `ten_jobs_of_ten_thousand_rounds_cost_what_one_short_job_costs` |
| B8 | One client pauses the job with false losses | `coordinator/test_losses.py`: `a_few_of_forty_clients_cannot_set_the_loss`, `one_report_to_a_new_leader_does_not_replace_the_recorded_loss` |
| B9 | On Python 3.13 a broken connection fails others | `transport/test_limits.py`: `reset_connections_do_not_fail_another`. It can fail only on 3.13 |
| B10 | No upload without an optional socket constant | `client/test_transfers.py`: `uploads_work_in_a_python_without_optional_socket_constants`, `programming_error_in_an_upload_ends_the_client` |
| B11 | A damaged Numba cache aborts every start | `codec/test_kernel_cache.py`: `damaged_cache_file_is_replaced`, `full_cache_disk_costs_only_compilation` |
| B12 | Departed clients delay the remaining one | `aggregator/test_check_ins.py`: `clients_that_never_return_do_not_delay_the_remaining_one` |
| B13 | One client takes an aggregator out of the cache | `client/test_nginx_cache.py`: `one_clients_refusals_do_not_take_an_aggregator_out_of_the_cache` |
| B14 | Incomplete headers, tiny TLS records, no descriptors | `transport/test_limits.py`: `header_of_many_permitted_lines_is_refused_before_its_end`, `body_in_one_byte_records_is_disconnected`; `aggregator/test_uploads.py`: `status_is_answered_at_the_descriptor_limit`; `transport/test_fuzz.py`: `valid_requests_get_exact_replies_beside_corrupt_ones` |

## C. Training targets

| | Fault | Test |
|---|---|---|
| C1-C7 | Wrong targets: a moved system prompt, removed reasoning, a stop token in the next turn, tool calls, `reasoning_content`, `weight`, no system role | `training/test_templates.py`: `the_number_of_targets_is_one_per_byte_and_stop_token` (added), `a_target_is_its_own_reply_after_its_whole_prompt_up_to_one_stop_token`; `training/test_chats.py`: `rejected_replies_and_records_are_not_targets` |
| C8 | Parts that are not text vanish | `training/test_chats.py`: `replies_after_a_part_that_is_not_text_are_not_targets`, `content_parts_role_case_and_numeric_client_ids_are_accepted` |
| C9 | Deleted chats keep training; a cut line stops the client | `training/test_dataset.py`: `the_next_round_sees_additions_and_deletions`; `training/test_chats.py`: `an_interrupted_append_costs_only_its_own_line`; `client/test_check_in.py`: `client_without_examples_joins_when_they_appear` |
| C10 | Pipes and common formats | `training/test_chats.py`: `a_pipe_is_read_whole_and_once`, `common_formats_give_the_same_chat` |
| C11 | Tokenising is eager and quadratic | `training/test_dataset.py`: `only_the_drawn_chats_are_tokenised`; `training/test_examples.py`: `a_long_chat_is_rendered_in_linear_work_and_each_reply_has_its_context` |
| C12 | A ruined job finishes normally | `coordinator/test_losses.py`: `a_job_that_is_worse_than_its_version_0_from_the_start_has_diverged` |

## D. Checkpoints

| | Fault | Test |
|---|---|---|
| D1 | No tokenizer files | `training/test_checkpoints.py`: `other_checkpoints_are_refused_with_the_cause_except_for_a_custom_trainer` |
| D2, D4 | Fused experts are frozen; MPT exceeds its length | `training/test_checkpoints.py`: `every_parameter_of_the_text_layers_trains` |
| D3 | Multimodal and custom-code models stop every client | Both tests above; `coordinator/test_service.py`: `a_load_error_reaches_the_status` |
| D5 | An export never stops, and lacks files | `training/test_checkpoints.py`: `an_export_stops_at_the_end_of_turn_and_keeps_the_files_that_loaders_read` |
| D6 | Export to `.` or a mount point | `model/test_export.py`: `an_existing_directory_is_filled_in_place_and_its_parent_is_not_written` |
| D7 | Hub downloads | `model/test_import.py`: `a_hub_revision_is_pinned_and_a_failed_download_is_an_error` |

## E. Small faults

| Fault | Test |
|---|---|
| An operator's certificates are overwritten | `operations/test_provisioning.py`: `operators_own_certificates_survive_every_change` |
| Only one IP version listens | `transport/test_limits.py`: `wildcard_listener_accepts_ipv4_and_ipv6`; `operations/test_provisioning.py`: `multi_host_cluster_takes_names_and_addresses` |
| `nbf`, `iss` and a second audience | `security/test_tokens.py`: `issuer_clock_may_be_slightly_ahead`, `every_entry_of_one_public_key_is_tried_with_its_own_audience_issuer_and_roles` |
| A revocation that matches nobody | `operations/test_accountability.py`: `roles_limit_commands_and_the_log_survives_a_restore` |
| No alert for round 1 | `promtool test rules tests/operations/alerts_test.yml`, which passed with promtool 2.42. `make test` does not run it |
| An expired job's ticket gets 503 | `coordinator/test_service.py`: `the_ticket_of_an_expired_job_is_refused_for_good` |
| `cluster drain` hangs in a pause | `coordinator/test_eviction.py`: `a_later_leader_reports_a_dead_aggregator_until_it_is_drained_while_the_job_is_paused` |
| A cancelled job is not announced | `aggregator/test_check_ins.py`: `a_cancelled_job_is_announced_as_finished_and_a_paused_one_is_not` |
| The contributor list is undocumented | None. [The aggregation page](../src/fedlap/aggregation/README.md#contributor-list) has it |
| A slow clock fails on a new certificate | `operations/test_provisioning.py`: `new_certificates_are_valid_for_a_clock_that_is_a_month_slow` |
| A false resync on joining | `client/test_machine.py`: `blobs_that_a_load_is_reading_outlive_later_versions` |
| Emoji under cp1252 | `training/test_job_commands.py`: `text_outside_the_terminals_encoding_is_escaped` |
| Nested TOML, and enum errors | `storage/test_toml_files.py`: `error_names_the_file_and_the_cause` |
| `If-None-Match`, and unknown range units | `transport/test_downloads.py`: `range_request` |
| `make` installs CUDA wheels | `operations/test_makefile.py`: `cuda_wheels_are_installed_only_on_request` (added) |
| `make` enables system services | None: `scripts/install-packages` changes the host, so it was only read |
| Missing evidence is reported as a wrong sum | `simulation/test_report.py`: `missing_evidence_is_an_error_and_no_violation` |
| A cohort exceeds its limit | `coordinator/test_scheduler.py`: `a_deserted_round_gets_other_clients_within_the_cohort_limit` |
| `counted_work` has no test | `simulation/test_report.py`: `counted_work_is_the_share_of_steps_in_the_largest_updates` |
| A test passes without background folding | `aggregator/test_uploads.py`: `folded_prefixes_of_unfinished_and_invalid_uploads_leave_the_sum` now waits for the fold |
| A transfer test depends on timing | `client/test_transfers.py`: `broken_upload_resumes_at_the_reported_offset` now waits for the aggregator's bytes |
| The stagger test depends on timing | It was still unchanged. `replication/test_staggered_commit.py`: `only_a_majority_downloads_a_large_blob_before_the_commit` now counts heartbeats, and late ones no longer end the stagger |
