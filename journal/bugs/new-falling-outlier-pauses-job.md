# A masked job paused for a rise while every loss fell

**Found by** a model tester of training. Two clients had a held-out loss of 1.5, and the third one's fell from 8 to 3.5. The job paused because "the held-out
loss rose from 1.533 to 2.103", and its status showed neither number. The fix of [D1](D1-masked-loss-not-mean.md) had introduced this.

**Cause.** The self-pause compared means without outliers, and each round chose its own outliers. A loss that fell re-entered the mean and raised it.

**Fix.** A reference level is now `capped_mean`, which counts each outlier at the inliers' limit. No falling loss raises it, and the mean without outliers never
exceeds it. The latest values still omit outliers, so one huge loss pauses no job. This covers both losses, and the reason says "without outliers" where there were any.

Not chosen: to require a rise of the displayed mean too, which one constant loss of 1e6 would prevent; to cap the latest values too, with which one huge loss would pause a cohort of three.

**Tests.** `a_falling_outlier_that_becomes_an_inlier_is_no_rise` in `tests/coordinator/test_divergence.py` failed before the fix. Release 0.3.0 did not have the bug. The tester's script passes.

**Cost.** Outliers raised the reference: beside a constant one, two losses of 2 had to exceed 4 instead of 3. The limit could also move, so
[equal trimming](new-outlier-crosses-knot.md) has replaced `capped_mean`, and that cost is gone.
