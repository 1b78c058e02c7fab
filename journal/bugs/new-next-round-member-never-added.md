# A member of only the next round was never added to the oldest

**Found by** a model tester of the core. Ten healthy clients ran, and a round stayed at 9 of 10 updates.

**Cause.** One of them belonged only to the next round, and had missed its deadline. Only the oldest round is extended, so it could show no progress, and refills take no stalled client.
A stalled client got another attempt only if it was in neither cohort.

**Fix.** While ready clients are lacking, it gets one if it is not in the oldest cohort.

**Test.** `stalled_member_of_only_the_next_round_becomes_ready_for_the_oldest` in `tests/coordinator/test_scheduler.py` fails without the fix. The tester's script passes.

**Cost.** A round that lacks clients may try one that has already stalled in the next round.
