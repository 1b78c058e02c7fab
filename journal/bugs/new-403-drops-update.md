# A client dropped its update after one aggregator's 403

**Found by** a model tester of the clients. An aggregator that was cut off from the leader answered 403 to a new member of the cohort. The Python client deleted its update and trained the round again,
which it does at most three times.

**Fix.** The client moves to the next aggregator, and drops the update only after as many 403s as there are aggregators.

**Test.** `tests/client/test_machine.py`: `update_goes_to_the_next_aggregator_after_a_403`, which fails without the fix. `round_is_trained_again_when_its_stored_update_cannot_be_sent` now has both aggregators refuse.

**Cost.** A refused update is offered to the other aggregators before it is dropped. Not measured.
