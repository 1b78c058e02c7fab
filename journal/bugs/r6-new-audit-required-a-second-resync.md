# new: the audit required a second resync for one stale update

**Found by** `tests/fleet/test_phones.py::test_misbehaving_phones_finish_a_job_that_passes_the_audit`, with random pauses of the event loop of up to 0.3 s. There is no script.

**How it showed.** P4: "phone-23 trained round 14 after a stale update, without a resync of blocks [2]". The phone was answered `stale`, and its task ended before the resync.
After its restart it downloaded the block in full. Its query for the same update was answered `stale` again 19 ms later.

**Cause.** Since [one stale update causes one resync](r6-new-repeated-resync.md), that answer starts no second download. `check_resyncs` still required a download after every answer, so the result depended on which request finished first.
Every simulation and promise check with restarts of clients could report this false violation.

**Fix.** A full download before the answer counts if it follows the update's creation and the phone has started no round since. `check_refused_updates` already accepts any full download after the creation. The client is unchanged.

**Tests.** `tests/audit/test_resyncs.py`. A download before the update, before another round, of another block, of a patch or after the next round's start is still a violation. The recorded history of the failure now passes `check_resyncs`.

**Cost.** The audit is weaker in one case, which a model tester found by reading: it passes a client that ignores a first `stale` answer after such a download, whose block is then freshly verified anyway.
Requiring an earlier answer would be wrong, because a restarted client resyncs for an update whose request had none.
