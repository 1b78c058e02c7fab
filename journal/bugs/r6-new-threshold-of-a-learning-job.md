# New: the stated pause threshold was false for a job that was still learning

**Found by** a model tester. The loss fell by 0.05 nats a version. At version 9 the status stated 0.24 nats, and a lasting rise of 0.29 went unseen (`threshold_ignores_gain_since_last_evaluation`).

**Cause.** The figure included the gain up to the last measured version, 3, but was stated as a rise from the latest one.

**Fix.** The status names the version whose loss the rise is added to: "a rise of about 0.24 nats above version 3". That is the earliest candidate of the gain that the figure includes, or version 0.

**Not taken.** Extrapolating the gain. The script's job and its control have the same statistics at version 9, so no figure from the latest version fits both. An extrapolation is false if learning accelerates,
and with noise it multiplies the error of version 1's gain by up to 50.

**Tests.** `test_the_stated_threshold_holds_for_a_job_that_is_still_learning`, with steady and accelerating learning. The unchanged script adds the figure to version 9's loss, which the status no longer claims.
A copy passes that adds it to the named version's loss, without the script's margin of a fifth.

**Cost.** The status states no rise from the latest version.
