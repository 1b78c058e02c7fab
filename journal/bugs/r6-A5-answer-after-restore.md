# A5: an update that was answered `round_closed` was listed after a restore was undone

**Found by** a model tester of scheduling, with `scheduler/round_closed_update_listed_after_undone_restore`.

**Cause.** Every round of an ended job had an outcome. A job that a backup has cancelled may have later versions in the cluster's former data.

**Fix.** The backup marks such a job for good, and the view carries the mark. Its later rounds have no outcome, so their uploads get 403, like those of an expired job.
The mark that protects the job from expiry would not do, because a continuation clears it.

**Test.** `test_round_after_a_restored_jobs_last_version_gets_no_final_answer` in `tests/aggregator/test_late_uploads.py`. The script passes.

**Cost.** One optional field in the record and in the view. A backup of 0.5.0 lacks it until it is updated.
