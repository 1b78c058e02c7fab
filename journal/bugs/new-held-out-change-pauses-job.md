# A changed held-out chat paused a healthy job

**Found by** a model tester of clients. One of two clients deleted its held-out chat. The job paused on a rise from 2.475 to 3.661, although the loss on the new chats had fallen.

**Cause.** The leader compared the new example's loss with the old one's. A member that stopped or started reporting had the same effect.

**Fix.** A client reports the losses of only one example to a job, and `training.json` keeps which. It still evaluates the new one, for the memorisation guard, so its timing is the same.
The leader treats a change in the number of reporting members as a change of the cohort, for the held-out loss only. A finished job's reason says if that loss ended early.

**Tests.** `tests/training/test_held_out_changes.py` and `tests/coordinator/test_held_out_reporters.py`.

One member that stops and another that starts leave the number unchanged, and have [their own fix](new-unidentified-reporters.md).

**Cost.** A job with fewer than two or three remaining reports has no held-out loss. After a change, a rise from version 0 needs the wider margin of a changed cohort.
