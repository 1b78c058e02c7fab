# A round did not wait for a client whose aggregator had fallen silent

**Found by** `an_aggregator_that_pauses_during_the_reduce_costs_no_update`, which lost one of ten updates after an unrelated fix had changed the order of its events. Of 48 seeds, 4 lost one or two.

**Cause.** After a loss, the leader expected the missing updates for a tenth of a period. A client whose check-in the silent aggregator also holds learns of the loss only when that request times out.

**Fix.** They are expected for a stall timeout longer. The grace still limits the wait. None of the 48 seeds now loses an update.

**Tests.** That test is unchanged. `updates_that_are_lost_after_the_deadline_may_be_sent_again` in `tests/coordinator/test_round_machine.py` asserted the short wait. It now asserts a wait after 1 s, which fails without the fix, and the seal after 1.5 s.

**Cost.** If a lost update's client is gone too, the round closes up to a stall timeout later.
