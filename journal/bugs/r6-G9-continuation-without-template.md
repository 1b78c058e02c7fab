# G9: no small client could train the continuation of a 0.4.0 job

**Found by** a model tester of the operator's tools, with `operator/upgraded_job_unusable_on_small_client`. The job stayed at version 0, and no command warned.

**Cause.** Only an import compiled the chat template, and a continuation copied its origin's assets.

**Fix.** If the origin has no table, `job validate --from` and `job submit --from` compile one from its assets, or warn with the obstacle. The submission carries it in the new field `compiled_template`,
and the leader adds the asset. A comparison ignores the table, so the origin remains a valid baseline. The table's vocabulary size comes from config.json, because no tensor is downloaded.

**Tests.** tests/training/test_continued_template.py. The script passes, and its two clients finish the job with the imports of PyTorch, Transformers and Jinja blocked.

**Cost.** `--from` downloads the origin's descriptor. For an origin without a table it also downloads the tokenizer and loads Transformers. No stored format changes.

**The same mistake in evaluations.** An evaluation copied its candidate's assets. `job validate`, `job submit` and `eval --federated` now compile a missing table for the candidate in the same way, at the same cost.
The tests are `test_evaluation_of_a_candidate_without_a_table_has_one` and `test_federated_evaluation_of_a_candidate_without_a_table_has_one`. No small client ran such an evaluation.
