# Servers' tests changed by the deletion of plain jobs

[The decision](../one-scheme.md) explains why. The old tests are in 5ec8c67f. Names omit `test_`.

## Fixtures

| Fixture | Before | Now |
|---|---|---|
| `deterministic/cluster.py` | Plain with one key holder, unless `is_masked` gave three | Always masked. `key_holder_count` is 3 where `is_masked` was set, and in every seed of the random faults, half of which were plain |
| `support/aggregators.py` | Plain payloads, and exact means | The product's masked encoder, a real key holder, and exact masked sums. `aggregator/test_masked_uploads.py` checks the unmasked mean |
| `coordinator/jobs.py` | A descriptor without masks | A planned job without noise, at 4 bits per parameter |
| `support/cluster.py` | A policy that allowed plain jobs | The demo's policy. Two tests in `operations/test_provisioning.py` that leave loopback now use the default one, and `operations/test_load_balancer.py` one with the same limits |

Spool limits are multiples of the computed size of an update, and hold as many updates as before.
A test that ran both schemes keeps its masked cases: in `deterministic/` `test_full_spools.py`, `test_planned_stop.py`, `test_sites.py` and `test_slowness.py`,
and in `coordinator/` `test_reported_losses.py` and `test_failover.py`. `seal_that_needs_many_stall_timeouts_ends` now also runs masked on two aggregators.

## The situation can no longer arise

An aggregator learns nothing from masked updates, however many it holds. Only the key holders unmask a sum, once, and above the minimum sum size, which `key_holder/test_release.py` checks.

| File | Deleted tests |
|---|---|
| `coordinator/test_gathering.py`, `coordinator/test_routing.py` | All four |
| `coordinator/test_selection.py` | `a_plain_selection_omits_the_only_update_that_an_aggregator_lacks`, `a_plain_round_of_exactly_min_updates_exposes_no_update`. `an_update_that_is_alone_at_its_aggregator_counts` checks the opposite |
| `aggregator/test_sum_privacy.py` | `a_peer_gets_a_single_update_only_under_a_pad`, `the_leader_gets_no_sum_below_min_updates`, `a_site_s_sum_refuses_a_repeated_part_and_names_it`, `the_leader_cannot_repeat_one_part_to_reach_min_updates` |
| `deterministic/test_lost_aggregators.py` | The five `no_version_is_sealed_while_...` and the two `a_new_leader_seals_no_version_...`, with three expected failures. `version_is_sealed_although_a_lost_aggregator_holds_all_its_updates_but_one` keeps the first one's faults, and allows an isolation 40 s instead of 150 |
| `deterministic/test_slowness.py` | `padded_seal_that_needs_many_stall_timeouts_ends` |
| `deterministic/test_plain_sums.py` | `round_whose_updates_cannot_be_gathered_admits_another_client` |

| Deleted test | Reason |
|---|---|
| `aggregator/test_sums.py`: `plain_sums_round_trip` | No sum is int64 |
| `aggregator/test_uploads.py`: `plain_update_above_upload_bits_is_invalid` | `upload_bits` only plans the stripes. `wrong_base_size_digest_and_format_are_named` sends a larger size |
| `aggregator/test_job_formats.py`; `coordinator/test_budget_planning.py`: the three tests of clients that cannot read a job's format | The servers run one format. `client/test_attributes.py` checks that they refuse another |
| `coordinator/test_masked_rounds.py`: `stricter_policy_pauses_a_plain_job_which_runs_without_key_holders` | No job runs without key holders, and they enforce a new policy themselves |
| `coordinator/test_job_failures.py`: the case `weight_rms` of `an_extreme_job_that_an_earlier_release_accepted_pauses` | The upgrade cancels such a job, and key holders register no descriptor that they cannot decode. The other case is `an_extreme_job_that_the_validation_misses_pauses` |
| `upgrade/test_queued_continuations.py`: all five | The upgrade cancels a continuation that 0.5.0 queued, which `upgrade/test_release_0_5_0.py` checks |
| The plain cases of `coordinator/test_quality_reports.py`, `test_submission.py` and `test_masked_rounds.py`, `cli/test_privacy_statements.py` and `operations/test_demo_policy.py` | The key or option no longer exists. `upgrade/test_removed_keys.py` checks the errors for job files |

## Rewritten

| Old test | Now |
|---|---|
| `deterministic/test_plain_sums.py`: the other six | `deterministic/test_split_clients.py`, with the same faults. The job whose clients share no aggregator must finish instead of waiting |
| `aggregator/test_uploads.py`: `mean_is_exact_for_mixed_widths_over_several_segments` | `sum_is_exact_...`, with every number of stripes |
| `aggregator/test_uploads.py`: `failure_case_14_non_finite_or_huge_update_...` | `failure_case_14_huge_update_...`. A masked word has no non-finite value |
| `aggregator/test_uploads.py`: `failure_case_15_weight_outside_the_cap_is_refused` | Alters `time_share` and `norm_factor`, because a masked update has no weight |
| `aggregator/test_uploads.py`: the two `plain_update_...` of rounds | The same without the prefix |
| `aggregator/test_spool_damage.py`: damage at `weight` and `last_byte` | At the first and the last summed word. The seal reads neither the header nor the proof from the disk |
| `coordinator/test_aggregator_disks.py`: `clients_send_their_updates_again_after_the_spools_were_damaged` | Likewise damages the first word instead of the last byte |
| `deterministic/mutations.py`: `sum_omits_a_contributor` | `contributors_omit_a_counted_update`, which the same check of P2 must catch. Key holders refuse to unmask a sum that omits an update, so the old bug now only stops the job |
| `coordinator/test_key_holder_read_errors.py` | A finished job fills the cost ledger that the tests damage. Before, its one entry recorded that the policy allowed plain jobs |
| `aggregator/test_downloads.py`: `commit_rounds` | Commits versions without uploads, because key holders check no round far beyond their last unmasking |
| `coordinator/test_selection.py`: `equal_bytes_count_for_two_clients` | `equal_bytes_of_two_clients_count_once`: they have one credential |
| `coordinator/test_large_block.py` | The upload has all 100M values at 12 bits, not 16. The raw downloads still have 200 MB |
| `coordinator/test_aggregator_disks.py`, `test_submission.py`: `plain_job_finishes_...`, `a_plain_job_keeps_...` | The same with a masked job |
| `coordinator/test_stated_epsilon.py` | Unchanged, but its plain jobs are records of an earlier release (`is_plain`) |
| `operations/test_diagnosis.py`: `key_holders_halt_only_a_masked_job`, `a_halted_job_has_no_end_time` | Unreachable key holders halt every job. The job that is not halted has no such error |
| `protocol/test_job.py`: `the_descriptor_holds_a_server_rate_that_falls_with_the_passes` | `the_descriptor_holds_the_server_rate`. Only plain jobs had that default; `aggregation/test_tuning.py` checks the planned rate |
| `upgrade/test_release_0_5_0.py`: `unended_jobs_finish_with_the_stored_clients_...` | `unended_jobs_are_cancelled_and_continue_...`, with the same clients |
| `upgrade/test_release_0_1_0.py`, `test_release_0_4_0.py` | The continuations of plain jobs are masked |
