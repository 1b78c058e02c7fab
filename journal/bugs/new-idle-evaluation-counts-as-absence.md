# The self-pause misjudged which reporters had been absent

**Found by** a model tester of [an earlier fix](new-wiped-client-pauses-job.md), in two plain jobs with real processes.

- The held-out loss of six clients that missed no round rose from 2.0 to 3.2, and the job did not pause. That fix had caused this.
- A reinstalled member returned with another example beside a member without a held-out loss, and the healthy job paused.

**Cause.** Every version with fewer reporters counted as an absence, although between evaluation rounds only clients with idle time report.
A version without a loss counted as one only if it had fewer updates than there were reporters.

**Fix.** Missing reports show an absence only at the base of an evaluation round. Elsewhere the number of updates does: it is below the number of reporters.
Both jobs now end correctly.

**Failed attempt.** Two rounds with fewer updates than both an earlier and a later one also counted as an absence. A model tester then made a member without a held-out loss miss three rounds,
and a rise from 2.0 to 3.2 did not pause the job. A missed rise is worse than a false pause, so that rule is removed again, and that job pauses.

**Measured** with that rule, by direct calls, in 100 synthetic jobs per cell. With a member that returns with a threefold loss, 0 healthy and 86 rising jobs pause. If each misses 15% of the rounds, 0 and 47 do. The fix changes none of these.

**Tests.** `idle_evaluations_by_some_members` and `hides_no_absence` in `tests/coordinator/test_held_out_reporters.py` fail without the fix. `held_out_loss_hides_no_rise` fails with the attempt.

**Open.** Beside a member without a held-out loss, an absence between two evaluation rounds is not detected. That case of `hides_no_absence` is expected to fail.

**Cost.** An evaluation round without a loss counts as the reporters' absence. If the cohort also changes, it now hides a moderate rise, and that case of `hides_no_rise` is expected to fail.
