# A continuation reset the memorisation guard

**Found by** a model tester of continuations. In a job with `--from`, a client trained chats that the model had already memorised at the full step size.

**Cause.** The guard's first losses belonged to one descriptor digest. A continuation has another, so the memorised losses became the new reference.

**Fix.** The history also holds a digest of the imported model's assets and weight RMS. A job with an `origin` and the same digest keeps the losses, also if the client missed a job in between.
The client keeps one model's losses, so training another model, or an export that is submitted as a new one, still starts the guard again.

**A regression,** found by a second model tester. The losses are relative to the held-out example, and another `max_length` gives the same chat another window. Steps on chats that were never memorised
shrank to about 2%. The history now holds that example's key and lowest loss. When the key changes, the losses are scaled by the ratio of that loss to the new example's.
Clearing them would bring the first bug back. The latest loss was rejected, because it may be that of a diverged version. The scale is an estimate: a fall of the held-out loss in rounds that the client missed counts as memorisation.

**A second regression,** found by a third model tester. After a divergence, `--from JOB@0` kept first losses that the diverged working copy had inflated, so those chats looked memorised:
their loss fell by 0.3 to 0.5 instead of 1.48. The history now holds the job and round of each first loss, which the trainer learns from the optional `set_round_number`.
A continuation discards those recorded after its origin. If the client never loaded the origin's job, it keeps them all. Inflated losses are [no longer recorded](new-inflated-first-losses.md).
The tester's script passes, with a fall of 1.48 in one run.

**Test.** `tests/training/test_history.py`. Its case of a continuation fails on 47fad43, with a step factor of 1. Both cases with another `max_length` fail with the first fix.
Four cases of `rollback_discards_the_first_losses_of_later_rounds` fail without the discarding.

**Cost.** Four optional fields in `training.json`, one of them with an entry per example. After a rollback, a job that continues the abandoned versions starts the guard again for the discarded examples.
