# New: a certain majority of losses that are not finite did not pause a job with a withheld set

**Found by** a model tester, as a regression of [F2's fix](r6-F2-self-pause.md). In sets of 9, 11 and 11, 24 clients had a NaN loss in every round, and the job finished (`diverged_majority_with_withheld_set_never_pauses`).

**Cause.** The required share was a half plus 4.5 sampling errors, here 0.758. That normal approximation ignored that the withheld clients are finitely many: the released 16 were already half of all 31.

**Fix.** The required share is at most the one at which the released clients alone are half of the updates. The warning says "about" where its count is an estimate.

**Tests.** `test_a_diverged_majority_in_the_released_sets_alone_pauses_the_job`, on both sides of the limit. The script passes.

**Cost.** None.
