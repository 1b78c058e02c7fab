# A5: a second update replaced a complete one at another aggregator

**Found by** a model tester of the aggregators' data path, with `stress/second_update_replaces_complete_one`.

**Cause.** Between aggregators, the seal took the update with the most steps.

**Fix.** A freeze reports each update's age, and the seal takes the oldest. The leader refers all ages to one time on its own monotonic clock, so no clocks are compared.
The order in which the leader heard of them would be lost in a failover. Two updates that complete within the delay of a freeze's reply can still be ordered wrongly, but a client needs a round to make the second.

**Test.** `test_second_update_at_another_aggregator_never_replaces_the_first` in `tests/aggregator/test_late_uploads.py`. The script passes.

**Cost.** One number per update in a freeze's reply.
