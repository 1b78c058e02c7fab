# New: a continuation's export was refused although its file kept the gain

**Found by** a model tester, as a regression of [F3](r6-F3-held-out-gain.md). Equal monthly private jobs on a Q4_0 base got estimates of 98%, 96%, 96% and 94.9%, and the refused file kept all of its gain (`continuation_export_refused_wrongly`).

**Cause.** The estimate charged the squares of the difference of two files' rounding errors. Those are nearly independent, so it charged both, although the previous file already has the loss of its own.

**Fix.** It charges the increase of the squared error over that of version 0's export, and at least 0. The projection of the stored change on the job's is unchanged, and still refuses a change that rounding drops.

**Test.** `test_continuation_is_not_charged_the_rounding_error_of_the_previous_export`.

**Original scripts.** It passes, with estimates of 98 to 99%, and so does `user/continuation_export_overstates_kept_gain`. One run before the fix also passed, at 95%. No real model was measured.

**Cost.** The tester saw two refusals that were right, at epsilon 100 and 30, whose files kept 89% and 52%. After the fix, one run at each of those values accepted all six continuations at estimates of 98 to 99%.
The files kept 82, 89, 95, 109, 117 and 117% by `fedlap eval`: the mean agrees with the estimate, but [one file can keep less](r6-new-export-overstates-gain.md).
