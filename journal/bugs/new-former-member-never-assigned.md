# A stalled former member was never assigned again

**Found by** a model tester of the core, after a gathered plain round and after blocked training. The job stalled although `min_updates` healthy clients ran.

**Cause.** A client that was once assigned shows progress only by a delivery. Outside the cohorts it stayed stalled, refills take only ready clients, and it was released only if others sufficed.

**Fix.** While fewer than `min_updates` clients are ready, such a client becomes ready again if it has the model. Its `failure_count` rises, so others go first.

**Test.** `stalled_former_member_becomes_ready_again...` in `tests/coordinator/test_scheduler.py`: the client stayed stalled without the fix. Both scripts pass.

**Cost.** A round that lacks clients may try one again that never delivers.
