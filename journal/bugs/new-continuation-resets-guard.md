# A continuation reset the memorisation guard

**Found by** a model tester of continuations. In a job with `--from`, a client trained chats that the model had already memorised at the full step size.

**Cause.** The guard's first losses belonged to one descriptor digest. A continuation has another, so the memorised losses became the new reference.

**Fix.** The history also holds a digest of the imported model's assets and weight RMS. A job with an `origin` and the same digest keeps the losses, also if the client missed a job in between.
The client keeps one model's losses, so training another model, or an export that is submitted as a new one, still starts the guard again.

**Test.** `tests/training/test_history.py`. Its case of a continuation fails on 47fad43, with a step factor of 1.

**Cost.** One optional field in `training.json`.
