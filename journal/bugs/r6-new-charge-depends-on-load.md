# new: after a suspension, a client's charge showed whether it had chats

**Found by** two model testers, each with a script `suspension_charge_depends_on_chats`. Two clients got the same SIGSTOP. The one without chats in the job's period paid 9% less, which the operator reads without noise.

**Cause.** A delay counted as a suspension only if it exceeded the process's processor time, so a trainer with chats hid it. [The discount for a suspension](r6-B5-suspended-client.md) turned that into `norm_factor`.
It was also divided by the slowdown that a probe had measured, possibly beside an overdue call. Release 0.5.0 had both dependencies in its decision to skip a round without a charge.

**Fix.** The discount is undone, and the client reads no processor time. A private job skips a round only if the schedule with which it started has no time for a step. Other jobs keep the skips, because they have no budget.

**Rejected.** The timer's delay alone: a call that holds the interpreter lock would then lower the charge. A heartbeat in a child process misses a SIGSTOP of its parent. One on a native thread [came later](r6-B5-suspended-client.md).

**Tests.** `tests/client/test_lost_time.py`, which replaces the three tests of the discount. Three tests of skips in `test_speed_changes.py` are now expected to fail, and two new ones keep their other assertions.
Both scripts pass.

**Cost.** A client pays in full for a round that a suspension has covered, if that round is still open, and for two or more rounds after a slowdown that leaves no time for a step. Release 0.5.0 skipped those.

**Later changes.** A suspended round [is skipped again](r6-B5-suspended-client.md), and a probe [no longer changes a private schedule](r6-new-probe-shows-overdue-call.md).
