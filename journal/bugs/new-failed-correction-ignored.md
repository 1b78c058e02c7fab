# Under the fixed schedule, a failed correction counted as done

**Found by** a model tester of the [fix of the timing channel](E1-template-timing.md), which had introduced it. After one `MemoryError` in `write_block`, a client reported the correction
and trained a whole pass on the old block, and its updates counted.

**Cause.** The schedule hides a trainer's errors, because chats can cause them. It hid those of a correction too, and the block's fingerprint still matched the old bytes.

**Fix.** Any error of a scheduled write is an `IntegrityError`, so the client discards its round and loads the model again. Ending the client would make a crafted model's use of memory visible for longer.

**Elsewhere.** A failed write of a provisional block, or of one that an evaluation restores, leaves bytes that differ from the fingerprint, which the next check finds.

**Test.** `tests/client/test_schedule.py`: `failed_correction_starts_a_resync`, which fails without the fix.

**Cost.** None.
