# New: the test of evictions depended on the order in which the aggregators started

**Found by** CI, where `test_rounds_continue_through_each_partial_failure_and_the_aggregator_returns` waited 120 s for an eviction. It has no script.
With three copies on each core, it failed in 3 of 9 runs.

**Cause.** The test was wrong in two ways, and the logs of the failed runs show no fault of the product.

- It refused the requests of aggregator-1 to aggregator-2, and assumed that a seal needs them. The reducer of a small block is the aggregator that answered the leader first.
  In the logged failure aggregator-2 had answered 7 ms earlier, so the link carried nothing, and 17 versions were committed without an eviction.
- It required the eviction to be the first and only problem, on a real clock with rounds of under a second. With a third of a core, `job_overdue` or `range_checks_overdue` came first, and was true.

**Wrong guess.** That all six clients had chosen one aggregator. Their ids are fixed, and five choose aggregator-2.

**Fix.** The test runs on the virtual clock, in `tests/deterministic/test_readmission.py`, with the same four faults and assertions, and the simulation's checks of the promises.
It observes which aggregator is the reducer, and cuts the link that the seal uses. It passed with seeds 0 to 8, and keeps 0 and 1.
It fails if a seal's repeated failure evicts nobody, if a failed link to the key holders evicts nobody, or if no aggregator is readmitted.

**Cost.** None to the product. The test has three coordinators and three key holders instead of one each, rounds of 2 s, and no TLS.
