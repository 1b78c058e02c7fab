# A client dropped a `stale` answer, and did not resync

**Found by** the audit of a shortened main job on a busy machine, in one of 80 stale answers. The client patched the block instead of downloading it. Its model was still exact.

**Cause.** An upload reports its rate before it returns. That input let the state machine suspend the upload for a later one, and the shell ignored the results of cancelled operations.
The round was committed next, so no further request got the answer again.

**Fix.** The shell passes a cancelled upload's `stale` answer on, as it does that of a background transfer. Every other answer is either asked for again or needs no action.

**Test.** `stale_answer_reaches_the_machine_although_its_operation_was_cancelled` in `tests/client/test_input_order.py` fails on fae4206. The cause was inferred from the run's record, and the run was not repeated.

**Cost.** If the round is still open, the next request gets the same answer, and the block may be downloaded twice.
