# Tests that paired evaluation changed

The [design](../paired-evaluation.md) removes the detectors, the histogram and the losses in check-ins. Paths are below `tests/`.

| Old test | Its situation | Now |
|---|---|---|
| `aggregation/test_losses.py`: means, missing and diverged losses, evaluation rounds, sensitivity, stated errors, losses that nobody sent | The same | `aggregation/test_statistics.py`. The sensitivity must now equal the noise's, not only stay below it |
| The same: inlier mean, `held_out_share`, `loss_error`, words of 0.3.0 | Cannot arise | No such value exists, and no job of an earlier format runs |
| The same: half-ring, random and cancelling words, forged digits; `coordinator/test_divergence.py`: the five tests of forged words | One forger | `test_evaluation_sets.py` confines it to one set, and `coordinator/test_quality.py` gives that set any words. **Weaker in one case:** a cohort of 100 to 399 without noise, under a minimum sum size of 100, has one set. The known issue lists it, and has an expected failure |
| `test_divergence.py`, `test_held_out_reporters.py`, `test_loss_histograms.py`: members that change, start, stop, return, are absent or are outliers; negative losses; their dashboard trends and expected failures | The reporters change | `test_who_reports_changes_neither_the_pause_nor_the_gain`: ten patterns, each flat, learning, and with an early, middle and last-round rise, plain and masked |
| The same: sustained, slow and initial rises; scatter; a diverged majority; resumption; the final reason; the default noise | The same | `test_quality.py`, and `benchmarks/privacy/self_pause.py` for the rates |
| The same: a rise of the training loss alone | **No longer pauses** | It is only displayed: `test_training_loss_is_the_mean_and_is_only_displayed`. The diverging trainers of `test_service.py` and `test_dashboard.py` now raise the held-out loss |
| The same: a job that 0.3.0 found diverged stays so | **Verdict dropped** | It was recomputed by the detectors, never stored. `upgrade/test_recorded_losses.py` checks the losses |
| `coordinator/test_losses.py`, five tests of `test_feedback.py`, one each of `test_report_retention.py` and `test_scheduler.py`: medians of late, repeated, inherited or uninvited reports; absent or stalled members in an open round | Cannot arise | Statistics are part of a counted update, so they count once, in its commit. A plain update that weighs more than one client is refused (`test_statistics.py`) |
| `coordinator/test_failover.py`: seven tests of losses across a pause or failover, two of them expected failures | The same | One test with five interruptions, plain and masked. None is expected to fail |
| `test_job_view.py`: eleven tests of trends in the training loss | Trends | `test_the_quality_follows_the_gains_that_exceed_their_errors`, `test_privacy_noise_is_named_and_is_no_trend` |
| `test_dashboard.py`: a late rise; a member that stops reporting | "Not clear" | "No, diverged"; "No clear change". The page has five charts |
| `test_service.py`: two clients diverge in round 1 | Paused at version 0 | Paused at version 1, which their updates of zeros commit |
| `test_reported_losses.py`: reporter digests, `is_cohort_changing`, measured versions | No such fields | The finished job's gain must equal the clients' own measurement |
| `client/test_machine.py`, `test_privacy.py`: five tests of `EvaluateModel`; urgent losses; a diverged round is trained again | The evaluation is part of the round, and a diverged round has an update | `client/test_paired_evaluation.py`, `protocol/test_evaluation.py`, `test_a_plain_round_reports_its_loss_or_divergence_in_its_update` |
| `cli/test_privacy_statements.py`: `loss_error` is positive; `test_odd_check_ins.py`: extreme losses | No such fields | `test_the_limitation_says_when_no_check_is_possible`; extreme statistics in `test_statistics.py` |
| `key_holder/test_release.py`, `test_randomness.py`, `aggregation/test_noise.py`, `codec/test_validator.py`, the vectors | Layout | Salts are withheld, the envelope has `set_digest`, the statistics have another norm, and a plain header has 96 bytes, whose reserved ones `test_statistics.py` checks |
