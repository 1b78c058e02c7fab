# New: after the restore of a 0.5.0 backup without jobs, a signed cumulative epsilon omitted a job without noise

**Found by** a model tester of the operator's tools, with `restored_empty_backup_states_cumulative_epsilon`: `verify` printed "at most 8" for an infinite cost.

**Cause.** The leader recognised a record of 0.5.0 by its jobs, and key holders of 0.5.0 kept nothing of an ended job without noise. A new cluster beside upgraded key holders had the same gap.

**Fix.** Both records state their origin. The coordinators' `earlier_history` is set by the first leader of this release, and the key holders' `has_all_jobs` only in a history that this release began.
A bound needs key holders with all jobs, or a coordinators' record that was upgraded without a restore. It replaces `has_unrecorded_jobs`.

**A second model tester** found two more paths with `cumulative_epsilon_omits_job_of_former_cluster`. A merge of an earlier history now clears `has_all_jobs`, and the script passes with `--merge`.
Without that option it still fails: the coordinators had started empty under 0.5.0, so no party has any trace of the job. The only fix is to state no bound for any upgraded cluster, for ever. That was not done, and the case has an expected failure.

**Tests.** `test_no_bound_is_stated_if_jobs_of_0_5_0_may_be_missing_from_a_record_without_jobs`, and `test_restore_of_this_release_s_record_without_jobs_keeps_the_bound`. The script passes.

**Cost.** One field in each record. A new cluster that uses upgraded key holders states no cumulative epsilon.
