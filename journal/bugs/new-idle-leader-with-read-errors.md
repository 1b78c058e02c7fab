# An idle leader whose disk failed every read kept leading

**Found by** a model tester. `job export` and `job submit` failed beside two intact followers, and `cluster status` said "No problems".

**Cause.** The disk probe only wrote. A read error of a blob counted as corruption of that blob, even after its repair.

**Fix.** The probe reads its byte back, so the replica reports `disk_failed` and a leader resigns. A leader also resigns if it cannot read a blob that it has just repaired.

**Test.** `tests/replication/test_read_errors.py`. Both tests fail without the fix.

**Cost.** One read per probe. The page cache may serve it, but then also serves a repaired blob.
