# new: `job export --data` evaluated the base with another chat template

**Found by** a model tester, with `export_share_uses_other_template`. The export of a 0.5.0 job was refused for a gain of -0.16 nats, which was +0.58.

**Cause.** The base's own file was evaluated. Without a template it now gets ChatML, while every export has the job's template, which in 0.5.0 was another.

**Fix.** The reference is a temporary file with the base's tensors and the export's header.

**Test.** `test_base_without_a_template_is_evaluated_with_the_jobs` in `tests/training/test_export_estimate.py`.

**Original script.** It compares `eval` of the raw base and of version 0, which still differ, so its exit status stays 1. The export that it prints now succeeds.

**Cost.** `--data` copies the base once. The peak disk usage is unchanged, because the F32 reference is larger.
