# Two submissions at once filled the followers' disks

**Found by** a model tester of the fix of submissions. Two models of 200 MiB each passed the check against 300 MiB of free space. Neither was ever complete, and the running job halted.

**Cause.** The check ignored the bytes that another submission was about to replicate.

**Fix.** A lock covers a last check and the replication, so the second model is checked against what the first has left. Adding the other submissions' sizes to the check could refuse both.

**Test.** `tests/coordinator/test_submission.py`: `of_two_concurrent_models_that_fit_only_alone_one_is_refused`, which fails without the fix.

**Cost.** Models replicate one at a time, and a submission asks the followers for their space once more.
