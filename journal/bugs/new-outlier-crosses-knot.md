# A masked job pauses when its inliers' limit moves

**Found by** a model tester of the fixes of the self-pause. Three clients' training losses went from 1.2, 1.95 and 8 to 1.0, 2.15 and 8. The mean stayed, and the job paused for a rise from 2.378 to 3.717.

**Cause.** The limit between inliers and outliers is a knot of the histogram. It doubles once an inlier has weight in the next bin, and the unchanged outlier then counts. The reference level has the old limit, and the latest values the new one.

**Fix.** A round's summary keeps its histogram, and the share of it that counted as outliers. A loss is compared with a lower one only after omitting at least
that one's share. A trimmed mean never rises unless a loss does, and never exceeds the mean, so the limit no longer matters. This replaces the
[capped reference](new-falling-outlier-pauses-job.md), which only older records still have.

**Elsewhere.** The dashboard compared the same means, and answered "No, worse" to a falling outlier and "Yes" to a growing one. It now trims likewise.

Not chosen: requiring that the plain mean has risen too, since one falling outlier would hide a real rise. One limit for both sides, since beside a constant outlier the reference
then grows with the rise. Always trimming a fixed share, since that cuts into the upper bin of equal losses: three losses of 3 would give 2.5, and of 4 give 4.

**Tests.** `an_unchanged_outlier_that_becomes_an_inlier_is_no_rise` in `tests/coordinator/test_divergence.py`, and the three on outliers at the start of `test_loss_histograms.py`, fail on 47fad43.
The tester's script passes for both losses.

**Cost.** About 20 bytes per loss in a summary without noise. The status now holds the histogram, which only the leader saw before. In a cohort of three it shows roughly each loss, but not whose.
