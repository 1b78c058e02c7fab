# F7: a rehearsal trained on a wrong model, and ignored keys of the job

**Found by** a model tester. `evaluation_count` 1 and 10 gave final losses of 3.729 and 4.064 (`training/rehearsal_result_depends_on_evaluation_count`). A job of 3 hours was stated to take 0.25
(`training/rehearsal_ignores_round_seconds`), long examples cost no time (`training/rehearsal_hours_ignore_chat_length`), and raw blocks cost as much as patches (`training/rehearsal_ignores_raw_download`).

**Cause.** A point of the loss curve wrote the latest version into the trainers, one round early. The next round added its provisional delta to that version, and the provisional block then stayed for a pass.
The settings accepted every key of a job, and nobody had checked which ones the model reads.

**Fix.** Only the evaluator gets the latest version. Its batches are fixed, and summed exactly, so any number of processes gives the same bits.

| Key | Now |
|---|---|
| `round_seconds` | The modelled client follows the shipped `Schedule`, and the trainer runs the steps that fit at that phone's speed |
| `download = "raw"` | Whole blocks, at most one of each per catch-up. For patches, only their own bytes are scaled to the measured size |
| `local_steps`, `batch_size` and `max_length` without noise | A step takes the time of the proxy data's mean example |
| `periods` | They select the chats of `--data` |
| `max_update_rms` of a plain job | A trained update above it ends the rehearsal with that cause |
| `divergence_factor`, `gain_clip`, `priority`, and `eligibility` without `fleet_size` | Refused |

The transfer *times* of patches still use an assumed size, because the fleet runs before the training. So `revision_precision` changes the bytes and the loss, but not the hours.

**Published figures.** The two runs behind the README's hours [were repeated](../hours-to-quality.md#after-the-fix-of-the-rehearsal), and moved by -0.006 and +0.002 nats, which is less than three seeds differ. The reference has no overlap, so the bug did not touch it.
The two main gains, 81% and 66% with eight trained clients, take about 90 core-minutes each. They were not repeated at that size, so the manual has [new runs with fewer](../rehearsal.md#runs) instead. The other figures are marked. On the tester's tiny model, with a point after each round,
the bug cost 16% of the gain. The published runs had a point every 5 to 30 rounds by default. The fit of `job validate`'s prediction may share the error.

**Tests.** `tests/rehearsal/test_job_keys.py`. `test_a_sweep_shows_that_noise_costs_learning` expected 128 tokens a step without noise, which was the bug. It now applies the same limits to both runs, with 57 and 128 tokens.

**Original scripts.** All four pass.

**Cost.** A job file with a refused key needs a copy without it. The evaluation's smaller batches may be slower, which was not measured.
