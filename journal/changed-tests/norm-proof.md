# Tests that the norm proof replaced

[The proof](../norm-proof.md) replaced both range checks. New tests without a file name are in `tests/aggregation/test_norm_check.py`.

| Old test | New test, or why its situation cannot arise |
|---|---|
| `aggregation/test_candidates.py`: `key_holders_see_the_candidates_that_the_client_has_checked`, `worst_rms_is_that_of_the_worst_selection` | There are no candidates. `verdict_on_an_altered_query_does_not_depend_on_an_honest_update` checks what they were for |
| `blinding_that_would_fail_a_selection_is_drawn_again` | `client_whose_proof_fails_sends_a_valid_update_of_zeros_under_a_new_mask` |
| `update_at_the_limit_of_release_0_3_0_is_mostly_refused` | `harmful_update_of_a_small_job_is_refused`, at 3 clipping levels and in every try |
| `no_commitment_makes_the_sample_counts_of_most_sums_even` | Nothing is sampled. The half-ring patterns of `harmful_update_of_the_target_is_refused` |
| `words_that_differ_from_the_commitment_are_refused`, `update_has_a_commitment_and_tags_if_and_only_if_its_job_has_noise` | `test_masked.py`: `update_whose_words_differ_from_its_commitment_is_refused`, with and without noise |
| `update_without_its_tags_is_refused` | `test_masked.py`: `update_without_its_proof_is_refused` |
| `norm_factor_outside_its_range_is_refused` | Moved to `test_masked.py` |
| `aggregation/test_range_buckets.py`: `only_a_private_job_with_more_values_than_samples_has_format_6`, `update_with_sampled_sums_is_refused_in_a_job_of_format_6` | Every job has format 7. `test_masked.py`: `validator_names_the_reason` refuses a header of format 6 |
| `single_huge_value_is_refused_at_any_index`, `limits_per_word_are_those_of_the_sampled_check` | `harmful_update_of_the_target_is_refused`, `harmful_update_of_a_small_job_is_refused`, and `test_proof_arithmetic.py`: `sketch_matches_its_definition_for_any_piece_sizes`, which covers every index |
| `honest_update_passes_however_its_payload_is_split` | `query_is_the_same_however_the_payload_is_split` |
| `blinding_and_ring_grow_with_the_sums` | `every_plan_satisfies_the_limits` |
| `aggregation/test_range_error_rate.py`: three tests of the rates at which two values, or one between two strata, pass | The two-value and half-ring patterns of `harmful_update_of_the_target_is_refused`, of which none may pass |
| `two_huge_values_are_refused_after_a_search_over_headers` (xfail) | `two_huge_values_are_refused_after_a_search_over_prefixes` passes |
| `aggregation/test_masked.py`: `range_check_accepts_clipped_updates_and_refuses_harmful_ones` | `honest_update_passes_at_every_size_width_and_norm_factor`, `harmful_update_of_a_small_job_is_refused` |
| `range_check_refuses_an_update_of_which_five_in_99_ruin_a_job` (xfail with noise), `range_check_refuses_a_private_update_with_a_few_huge_values`, `harm_in_one_part_of_an_update_reaches_every_sum` | The two tests of harmful updates, at smaller norms |
| `range_query_is_the_same_however_the_payload_is_split` | `query_is_the_same_however_the_payload_is_split` |
| `keystream_is_the_same_however_it_is_read` | Merged into `test_keystream.py`, which now compares with AES-CTR from counter 2 |
| The two tests of an `unsampled_value` | Renamed to `huge_value`, with the same assertions |
| `aggregation/test_vectors.py`: `payload_holds_the_stated_content_and_words`, `blinding_and_limits` | `update_has_the_stated_prefix_words_and_proof`, `limits`. The vectors of plain policies are gone with plain jobs |
| `aggregation/test_update_hash.py` | The last leaf has 6,912 bytes. Its vectors moved to `masked.json` |
| `aggregation/test_comparison.py`: `a_forger_shifts_the_result_by_at_most_the_stated_amount` | The forger uses the proof's limit |
| `aggregator/test_masked_uploads.py`: `an_update_that_the_key_holders_refuse_is_named_and_never_offered` | It sends a false proof, because the aggregator itself now refuses random words in every job. `no_query_is_sent_about_other_bytes_than_the_client_s_or_a_malformed_proof` has those |
| `an_update_on_two_aggregators_shows_the_key_holders_one_set_of_sums` | Renamed to `..._one_query` |
| `aggregator/test_sums.py`: `sum_depends_only_on_the_selection` | With the larger payloads its seed folded no incomplete upload, which its last assertion requires. It now makes its 60 selections in the second half, and passed with four seeds |
| `audit/test_privacy_checks.py`: `update_above_the_clipping_norm`, `updates_without_a_mask` | The same planted faults and assertions. They are planted in every party, so that the proofs pass |
| `coordinator/test_quality.py`: `a_forger_does_not_pause_the_job_of_a_small_fleet` (xfail) | `a_forger_does_not_decide_the_pause_of_a_private_job_with_one_set` passes |
| `a_forger_does_not_pause_a_job_without_noise_under_the_default_minimum_sum` | Its forged words now have a proof, and it runs until the first total evaluation. The same two cases are still xfail |
| `coordinator/test_job_view.py`: `the_ratio_of_a_private_job_counts_real_tokens_or_says_that_it_is_scheduled` | The new counter changed its seeded noise, which gave 2.21 against 2 ± 0.15. Thirty seeds have a mean of 1.99 and a deviation of 0.085. It now requires the mean of eight seeds, that one included, within 0.1 |
| `fleet/test_emulation.py`: `each_defect_is_refused_for_its_own_reason` | Random values fail both the commitment and the proof |
| `javascript/test_range_buckets.py` | There are no buckets. The golden vectors have updates of several groups |
| `key_holder/test_randomness.py`: `range_sums_have_blinding_that_follows_the_noise_and_that_the_mask_seed_does_not_give` | `wires_that_the_key_holders_see_are_uniform_for_zeros_and_for_the_same_mask`, `proof_seed_does_not_follow_from_the_mask_seed` |
| `key_holder/test_release.py`: `one_credential_has_three_tries_at_the_range_check` | `one_credential_has_further_updates_until_its_first_refusal`: an honest update is never refused, so every job has one try |
| `key_holder/test_verdicts.py`: the tests of an aligned update, of offsets and of tags | The same three situations with verifier shares, now also without noise |
| `rehearsal/test_parts.py`: `harmful_updates_reverse_the_gradient_within_the_range_check_and_the_clamp` | `..._within_the_searched_norm_and_the_clamp` |
| `client/test_attributes.py` | A check-in may have 32 attributes, and a program may still set 15. A client of format 5 is the outdated one |
