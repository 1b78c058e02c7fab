# H9: one missed evaluation turned "Yes" into "No clear change"

**Found by** a model tester of the dashboard, without a script.

**Cause.** With two clients instead of three, the latest interval is several times as wide, and the verdict used it alone.

**Fix.** If the latest gain is inconclusive, and its interval holds the last clearly narrower one's value, that one decides. The page states both, with their versions.

**Test.** `test_one_missed_evaluation_keeps_the_verdict`. There is no cost.
