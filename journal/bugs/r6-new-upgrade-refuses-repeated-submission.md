# New: after the upgrade, an unchanged submission with its idempotency key was refused

**Found by** a model tester of the operator's tools, with `upgrade_breaks_idempotent_submission`. The refusal advised a new key, which creates a second job beside the running one.

**Cause.** A regression of the tokenizer's fix. The leader compared all blobs of the two models, and this release rewrites SmolLM2's tokenizer files at the import.

**Fix.** A job's record has the release of its submission. If that is another one, only the weights are compared: the blocks, the frozen tensors and a GGUF file.
That also covers whatever a later release derives differently.

**Rejected.** Always comparing only the weights. A repetition with an edited chat template would then silently return the first job.

**Test.** `test_a_repetition_after_an_upgrade_may_have_other_derived_assets_but_no_other_weights`. The script passes.

**Cost.** One optional field in the record. A tokenizer that is edited together with an upgrade goes unnoticed by a repetition.
