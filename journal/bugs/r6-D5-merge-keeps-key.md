# D5: a merge kept the key of a job without noise that the other history had run further

**Found by** a model tester of the operator's tools, with `operator/merge_keeps_key_of_noiseless_job`, which now passes. Eight rounds were unmasked a second time.

**Cause.** The merge learned a job's progress from its charges, and a job without noise has none.

**Fix.** [Every job leaves an entry](r6-D1-false-statements-of-epsilon.md) with its last released round. The merge derives one from each key in the directory, also in one of release 0.5.0.

**Test.** `tests/key_holder/test_merged_branches.py`, for a running and an ended job.

**Cost.** One entry per job. A job without noise that ended under 0.5.0 has left none.
