# A backward clock step kept a key holder's mask seeds

**Found by** a model tester of the core. After a step of one hour, an ended job's blobs stayed for an hour.

**Cause.** The garbage collector compared modification times with the wall clock. A forward step likewise ended the grace of new blobs.

**Fix.** The blob store notes the monotonic time of its writes, and the collector uses that. A blob of an earlier process is deleted once a
record releases it, or once its modification time is 120 s from the clock in either direction. No other deletion on a server reads the wall clock. A replica's partial download of a blob also stayed for 300 s after another peer had sent it, and is now deleted then.

**Tests.** `clock_step_neither_delays_nor_advances_a_deletion` and `orphan_from_before_a_restart...` in `tests/replication/test_service.py`.
Without the fix the old blobs stayed, or the new one was deleted. The older tests there now age a blob through `write_times`.

**Cost.** One dictionary entry per blob that no record references yet.
