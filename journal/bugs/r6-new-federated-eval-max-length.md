# New: `eval --federated` ignored the job's `max_length`

**Found by** a model tester. With `max_length = 32`, `job status` and `eval --held-out` stated a gain of 1.8, and `eval --federated` 0.29 (`federated_eval_ignores_max_length`).

**Cause.** The evaluation job inherited the candidate's `periods` but not its `max_length`, so clients evaluated other windows.

**Fix.** It inherits both. So does a job file with `kind = "evaluation"`, which a second model tester showed to give -0.40 for -2.6 (`evaluation_file_ignores_max_length`). One function selects the keys.

**Test.** `test_an_evaluation_has_the_candidates_max_length_unless_it_sets_another`, and `test_an_evaluation_s_job_file_has_the_candidates_settings_unless_it_sets_others`.

**Scripts.** Both pass. The first gives +2.515, +2.537 and +2.547.

**Cost.** `--max-length 512`, or that key in the file, gives the former result.
