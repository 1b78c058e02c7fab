# Noise alone was shown as diverged clients, and paused a tiny job

**Found by** a model tester of operations. A healthy private job of four clients a round showed all of them as diverged in 3 of 13,000 rounds, and once paused after 2,498 rounds.

**Cause.** A round reported a count at 3.5 deviations of the noise, also where the whole cohort weighs far less than one. The pooled test asked for 4 standard errors above half the cohort, in every window of every round.
In a tiny cohort, half of it adds no margin.

**Fix.** A cohort below one deviation reports no count. The pooled bin must also be 5.5 standard errors above zero, which a larger cohort's majority exceeds anyway.

**Measured** by direct calls, with 20 healthy jobs of 2,500 rounds and four clients: 11 false rows and 6 pauses on fae4206, and none now. With 60% of 100 clients diverged, 20 of 20 jobs still pause, after a median of 4 rounds.

**What is left.** In a larger cohort, noise still gives a count in up to one round of 4,300, as jobs.md says. A higher threshold would delay real pauses at 100 clients.

**Test.** Both cases of `noise_in_a_tiny_cohort_is_no_diverged_majority` in `tests/coordinator/test_loss_histograms.py` fail on fae4206. The original script takes 25 minutes, and was not run again.

**Cost.** A cohort far below the noise needs up to 1.9 times as many rounds to show a real diverged majority.
