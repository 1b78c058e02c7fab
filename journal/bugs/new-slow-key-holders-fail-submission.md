# Slow disks of the key holders failed every submission

**Found by** a model tester of the core, with an `fsync` of 2.5 s on all nodes.

**Cause.** A registration waits for a blob and a commit, about 12 `fsync` calls in a row. The call ended after timeouts of 4, 8 and 16 s. Its retry had a new
descriptor, so it first had to suspend the key of the previous attempt, and timed out again. The session's read timeout also capped every call at 60 s.

**Fix.** The timeout of a write is no failure while a leader answers and a majority's disks have written within that timeout. It doubles up to 512 s, and is the only limit on the reply.

**Tests.** `submission_outlasts_slow_disks_of_the_key_holders` in `tests/deterministic/test_slowness.py` raised `UnavailableError` without the fix. With hung disks a submission still fails.

**Cost.** None with healthy disks. Rounds always progressed, but slowly. In the simulation a masked round of 2 s takes 31 to 43 s with an `fsync` of 1.1 s
on the key holders, and 77 to 165 s with 2.5 s on all nodes.
