# C4: the oldest round found no disk space

**Found by** model testers of stress and of the core. Without a fault, or after an ordinary one, a job stopped for good. `job status` blamed the clients.

| Cause | Fix |
|---|---|
| Both open rounds shared the spool in order of arrival | The later round must leave room for 1.5 equal shares of the oldest cohort. If that is too little, all its uploads are dropped, and their clients send them again |
| Below 22 blocks of disk, the limits of spool and cache exceeded it, and idle spool files were not counted | Both limits use the same minimum for the cache. No file is idle. ENOSPC empties the cache |
| Free space was measured at the start | It is measured every second, and the aggregator's own files are added |
| Nothing reported a full disk | An aggregator reports why it can store no further update. If all do below `min_updates`, `job status` and `cluster status` say `aggregators_full`. As an outage, it replaces no client and doubles no deadline |

Three more ways to the same stall were found by reading:

- The stripe limit scaled the size of a whole update, header included, and added up the spools' bytes. A cohort then missed the
  spools by one update. It now counts whole updates per spool. `updates_narrow_to_what_the_spools_hold` expected such a width, and now has exact sizes.
- A retry can leave one update on two aggregators, in the space that the last one needs. During the outage the leader has such copies dropped.
- A leader does not unfreeze an aggregator that it has lost, and a frozen round freed no space. After a minute it now does.

Not chosen: halving the stripes so that two rounds fit, which costs every round quality. A reserve alone is no guarantee, because the share of
a dead aggregator arrives too. Dropping alone would renew the incarnation in most rounds of a job that the spools limit.

**Limit.** Clients do not encode an update again. If the remaining aggregators cannot hold `min_updates` of those already encoded, the job waits and says so. It continues once one returns or gets more space.
`a_round_commits_when_the_last_spool_holds_it_only_with_fewer_stripes` shows that, and is expected to fail. No fix was attempted: a second, narrower encoding of one round
changes the client's protocol, and needs its own privacy analysis.

**Tests.** `tests/aggregator/test_capacity.py` and `tests/coordinator/test_aggregator_disks.py`. On 4d3e2e4 the later round was admitted, the oldest
was refused until the timeout, and the limits exceeded disks of 1 to 22 blocks.

**Original scripts.** All four pass, and `spool-deadlock --aggregator-loss`.

**Cost.** On a spool below the documented size, the next round's uploads wait for the commit. `AggregatorStatus` and `ExchangeRequest` have one more field each.
