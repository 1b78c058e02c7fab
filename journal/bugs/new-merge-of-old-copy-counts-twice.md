# Merging an old copy charges a job's earlier rounds again

**Found by** a model tester of the fixes of `key-holder merge`. Key holders started on copies from version 8 of a job, where no round ran. After the runbook's merge, the clients' cost was 8.757 instead of 5.473.
A second run gave 7.389 instead of 4.652. No budget is exceeded, but clients lose some.

**Cause.** The job also ended in the copy. For such a link, `_has_charged` compares only ids, and does not ask whether the receiver's own link includes that state of the job.

**Still open.** No fix was tried. Comparing the `batch_counts` should do, but a mistake there would undercount, so it needs a tester.

**Test.** `old_copy_in_which_the_job_ended_without_another_round_adds_nothing` is expected to fail.

**Cost.** None yet.
