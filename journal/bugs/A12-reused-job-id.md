# A12: a reused job id with other weights was answered 200

**Found by** a model tester of durability. The second model was never trained.

**Cause.** A repetition was recognised by spec, layout and origin. The blocks' digests are in version 0's manifest.

**Fix.** They are compared too. Concurrent submissions repeat that comparison under the submission lock of [C2](C2-submission-effects.md).

**Test.** `a_reused_id_with_other_weights_is_refused` in `tests/coordinator/test_submission.py`; 4d3e2e4 raised nothing.

**Original script.** It passes. **Cost.** None.
