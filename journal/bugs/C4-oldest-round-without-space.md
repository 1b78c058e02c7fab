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

**Too little space for `min_updates`.** Updates were encoded for the spools of all aggregators. After the loss of one, the rest could not hold enough of them,
and the job waited for good. A file is needed only to subtract its update. So while every spool is full below `min_updates`, each aggregator folds its accepted
updates into all sums and deletes their files. A later read of such a file takes the path of a damaged one: the update is dropped and sent again, so no sum is wrong.
The leader keeps and selects the merged copy of a duplicate.

Not chosen: a second, narrower encoding. It needs a change in every client, another training run, and helps neither a plain job nor one at `min_stripes`.

A selection omits a merged update if its client has delivered a better one elsewhere, or shares its credential. Two clients with one credential
can repeat that in every attempt while the spools are too small. The job's reason then names the lack of spool space.

**Tests.** `tests/aggregator/test_capacity.py` and `tests/coordinator/test_aggregator_disks.py`. On 4d3e2e4 the later round was admitted, the oldest
was refused until the timeout, and the limits exceeded disks of 1 to 22 blocks. Without merging, `a_round_commits_when_the_last_spool_holds_it_only_with_fewer_stripes`,
`plain_job_finishes_although_each_spool_holds_one_update` and `updates_are_gathered_at_an_aggregator_whose_spool_holds_one` stall.
On real processes, with spools for 3 of 6 updates and one of two aggregators killed, a masked and a plain job committed nothing in 70 s, and now commit 6 versions in 5 and 13 s.

**Original scripts.** All four pass, and `spool-deadlock --aggregator-loss`.

**Cost.** On a spool below the documented size, the next round's uploads wait for the commit. `AggregatorStatus` and `ExchangeRequest` have one more field each. Merging adds one to `AggregatorStatus`, `RoundProgress` and `FreezeReply`,
and each merge delays the refused uploads by a retry.
