# New: an idempotent `--from JOB` returned a continuation of an earlier version

**Found by** a model tester of the [fix of B2](r6-B2-origin-version.md), as a lead without a script. After `--from JOB@2`, the same key with `--from JOB` returned that job instead of 409.

**Cause.** A repetition without a version matched every version.

**Fix.** It matches only the last version of an ended origin, which the state [keeps after the expiry](r6-new-expiry-deletes-evidence.md).

**Test.** `test_a_reference_without_a_version_repeats_only_a_submission_of_the_last_version` in `tests/coordinator/test_job_references.py`.

**Cost.** None. For an origin that expired under 0.5.0, any version still matches.
