# A masked job pauses when its inliers' limit moves (open)

**Found by** a model tester of the fixes of the self-pause. Three clients' training losses went from 1.2, 1.95 and 8 to 1.0, 2.15 and 8. The mean stayed, and the job paused for a rise from 2.378 to 3.717.

**Cause.** The limit between inliers and outliers is a knot of the histogram. It doubles once an inlier has weight in the next bin, and the unchanged outlier then counts. The reference level has the old limit, and the latest values the new one.

**Not attempted yet.** Requiring that the plain mean has risen too would let one falling outlier hide a real rise. Capping both at one common limit needs the histogram in each round's summary.

**Test.** `tests/coordinator/test_divergence.py`: `an_unchanged_outlier_that_becomes_an_inlier_is_no_rise`, which is expected to fail.
