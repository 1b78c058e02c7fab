# Checks changed when the client lost plain jobs

Commit 5ec8c67f has every test and experiment that this page names as deleted. "Without noise" means a masked job with `privacy_epsilon = inf`.

## Fixtures

| Fixture | Before | Now |
|---|---|---|
| `client/machine.py`: `create_chain` and `Driver` | A plain job, and a policy that allowed it | A job without noise that trains every stripe. Its users' assertions are the same. `test_machine.py` still measures 5 s for the smallest update |
| `client/scheduled_client.py`, used by `test_speed_changes.py` and `test_scheduled_pacing.py` | Plain or private | Without noise, or private |
| `support/imported_job.py`, and the descriptors of `client/test_learner.py` and `test_paired_evaluation.py` | Plain unless given a policy | Without noise, every stripe, and a server rate of 1 |
| `javascript/jobs.test.mjs` | A plain job | A job without noise |

## Rewritten tests

| Test | Change | Reason |
|---|---|---|
| `client/test_decisions.py`: the five tests of the width | Expect numbers of stripes, with deadlines that fit them | A width is no longer 2 or 4 bits |
| `client/test_decisions.py`: `round_is_scaled_to_local_steps_unless_it_exhausted_its_examples` | Both cases expect the full pace | Only a plain job reported that its examples ran out |
| `client/test_deliveries.py`: the assigned stripes | 16 to 64 stripes, not 22 to 85 | The norm proof needs a ring of 16 bits for that job |
| `client/test_resync.py`: `invalid_update_forces_verification_and_is_trained_again` | The first payload is zeros, instead of a huge update | The encoder clips a huge update |
| `client/test_rounds.py`: `failure_case_15_example_counts_never_outweigh_the_cap` | `…_never_change_a_weight`: every weight is 1 | Updates state no example count |
| `client/test_rounds.py`: `learner_that_ignores_the_scheme_sends_nothing_in_a_masked_job` | The learner returns raw float32 values | There is no plain encoder |
| `client/test_check_in.py`: `stored_job_that_the_policy_forbids_…` | The policy lacks the identity key | It forbade a plain job |
| `client/test_check_in.py`: `load_error_is_reported_at_once_and_retried_later` | The message omits the exception's type | Only a plain job reported it |
| `client/test_privacy.py`: `weaker_job_is_refused_before_any_work` | The first two cases announce a descriptor without `masking` | A client must still refuse one |
| `audit/test_planted_faults.py`: `double_count_behind_a_correct_contributor_list` | The leader doubles the sums that it unmasks | An update that is folded twice fails the check words, and no version appears |
| `audit/test_planted_faults.py`: `update_with_a_wrong_base` | Clients and aggregators both use a wrong base | A changed header no longer opens the envelope |
| `audit/test_planted_faults.py`: the refused update without a resync; `simulation/test_runs.py`: real training; `rehearsal/test_command.py`: several processes | Without noise | The assertions are the same, without the report's `secure_aggregation`. Real training sets `update_rms` to Adam's largest change, so that no clipping enters its error |
| `audit/test_statistics_checks.py`: `statistics_that_the_key_holders_alter` | Alters the finished sums, not the noise | The key holders generate no noise for a job without it |
| `javascript/test_example_client.py`: the job beside Python clients | Masked, and a private job replaces the 2-bit one | The audit now recomputes this client's masked updates too |
| `javascript/vectors.test.mjs` | Checks the proof and its limits, and decodes fixed floats | They replace the blinding and the candidates. The client rounds no 16-bit float |

## Deleted tests

| Test | Why its situation cannot arise, or what covers it |
|---|---|
| `client/test_decisions.py`: `fixed_bits_cost_steps` | Every job lets a slow client send fewer stripes |
| The plain cases of `client/test_learner.py`, `fleet/test_emulation.py` and `fleet/test_phones.py` | Their masked cases stay |
| `audit/test_arithmetic.py`: `sums_and_means_equal_the_codecs` | It compared plain folds. Every audited run compares the masked sums exactly |
| `rehearsal/test_job_keys.py`: `updates_that_aggregators_would_refuse_are_reported` | The encoder clips, so no honest update is refused |
| `javascript/vectors.test.mjs`: the plain updates, their bias and their fold | No plain encoder. `levels are unbiased` covers the masked one |
| `javascript/test_range_buckets.py` | No range check. The vectors and the jobs check the proof |
| `codec/test_update.py` | No quantiser. `aggregation/test_masked.py`: `rounding_is_unbiased_for_values_far_below_one_level` and `norm_is_bounded_after_rounding_and_the_direction_is_kept` cover the masked rounding |
| `codec/test_fold.py` | No fixed-point sums or weights. `aggregator/test_sums.py` and `test_arrival_fold.py` cover order, ranges and subtraction, and `aggregation/test_planning.py` that no cohort wraps the ring |
| `codec/test_validator.py` | No server reads values. `aggregation/test_masked.py`: `validator_names_the_reason` covers the header, and `fuzzed_update_is_refused_for_any_split` replaces the fuzz test |
| `codec/test_sum_packing.py` | Masked sums are sent as they are |
| `codec/test_vectors.py`: `update_vector`; the fold in `fold_vector_produces_version_1`; the plain kernels in `test_warm_up.py` | No plain format. The step from a mean to version 1 stays, and its vector has moved to `manifest.json` |
| `aggregation/test_statistics.py`: `a_plain_update_that_weighs_more_than_one_client_is_refused` | The norm proof bounds the statistics. The file's other plain cases now use a job without noise |

## The fix for answers after a change of job

| Test | Change | Reason |
|---|---|---|
| `client/test_privacy.py`: `update_is_charged_durably_before_it_is_saved_or_sent` | The update is saved after the second write of the record, not the first | That write marks the round as unanswered, and now precedes `save_update`, because a store may send the update itself |
| `support/clients.py` | Passes `has_background_uploads=False` | As `run_client` does. With the default, a stop during `save_update` costs a resync, which `failure_case_07` caught |
| `client/test_input_order.py`: the cancelled operation | Its client has a machine | A client that is not running keeps the answer for its next run |
