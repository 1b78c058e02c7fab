# New: after the upgrade, an unchanged submission with its idempotency key was refused

**Found by** a model tester of the operator's tools, with `upgrade_breaks_idempotent_submission`. The refusal advised a new key, which creates a second job beside the running one.

**Cause.** A regression of the tokenizer's fix. The leader compared all blobs of the two models, and this release rewrites SmolLM2's tokenizer files at the import.

**Fix.** A job's record has the release of its submission. If that is another one, only the weights are compared: the blocks, the frozen tensors and a GGUF file.
That also covers whatever a later release derives differently.

**Rejected.** Always comparing only the weights. A repetition with an edited chat template would then silently return the first job.

**Test.** `test_a_repetition_after_an_upgrade_may_have_other_derived_assets_but_no_other_weights`. The script passes.

**Cost.** One optional field in the record. A tokenizer that is edited together with an upgrade goes unnoticed by a repetition.

## Rules for new jobs preceded the search for the key

**Found by** two model testers, with `upgrade_refuses_repeated_submission` and `repeated_evaluation_needs_candidate`. A repetition was refused for a `gain_clip` that only 0.5.0 accepts, for `--from JOB` of a job that ran under 0.5.0, and for an evaluation whose candidate had expired.

**Fix.** With a key, the command leaves `validate_new_spec` and the candidate's existence to the leader, which checks them only for a new key. The submission names its `inherited_keys`, which a repetition need not match. For a job of 0.5.0, an origin without a version matches the recorded one, as it did then.

**Tests.** `tests/operations/test_repeated_job_files.py`. Both scripts pass.

**Cost.** One optional field in the request. With a key, such a setting is refused after the model's import, though before its upload. A repetition that only removes `max_length` or `periods` from an evaluation's file returns the first job.

**Open.** The command still imports and inspects the model before it sends the key, so a model that this release refuses cannot be repeated. It creates no second job, and `job list` shows the first.
`test_repetition_may_have_a_model_that_a_new_job_may_not` is expected to fail. Two fixes were considered, and neither was written. Asking the leader without the model would return the first job for any other refused model.
An import without the inspection would compare the weights, but the GGUF reader raises many of the new refusals itself, and the request would need a flag that forbids a new job.
