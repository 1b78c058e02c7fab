# A cut towards a draining aggregator blocked the round for good

**Found by** a model tester of the core, with two aggregators.

**Cause.** `choose_evictions` chose the link's source and dropped the link from its list. Only then did it find that this node was the last one that takes uploads.

**Fix.** Such a node is no candidate, so the other end is evicted.

**Tests.** `test_a_draining_aggregator_is_evicted_if_the_other_end_of_its_link_is_the_last_one`, which got no eviction on 4d3e2e4, and the last
case of `tests/deterministic/test_status.py`. The random test of evictions excused this case, and now demands that no failed link remains.

**Original script.** `draining_aggregator_link_stalls_round` passes. **Cost.** The evicted node's clients upload again.
