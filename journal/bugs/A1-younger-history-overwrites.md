# A1: a younger history overwrote the real one

**Found by** model testers of operations and of durability. One start without the volumes, or the wrong backup on one follower, erased every job
on intact disks, and on key holders every budget and revocation. A restore erased a newer majority that returned. After a restore with a slow
clock, announced versions got other content. Status said "No problems".

**Cause.** Records were ordered by position alone, and a new or restored cluster took its epoch from the clock. So whatever started last won.

**Fix.** Each record names its [lineage](../../src/fedlap/replication/README.md#lineages). Replicas refuse the requests of another one, and only recovery changes it,
by the rules in `replication/lineage.py`. A running replica recovers again when its pre-vote shows that the others have left its lineage. The same
mistake was in [aggregators and clients](A2-highest-epoch-taken-for-current.md) and in [backups](A4-backup-destroys-itself.md).

- Founding needs replies from all replicas, and the id is a digest of their random process ids. So they agree on it without a leader.
- `cluster restore` draws no id. One restored disk can be used twice, for example from a snapshot, and would give two histories one id.
- Records of earlier releases have the empty id. The first start names that lineage, and a replica that is behind counts as a member.
- A start on old snapshots keeps the lineage, and its epochs soon pass the real ones. Records list their latest terms, and a replica refuses one that lacks its last known commit.
- A lineage's epochs still start at the clock, for clients written against 0.3.0. No server compares them across lineages.

**Wrong guesses.**

- A first leader that draws the id can crash with it uncommitted, and its replica then conflicts with a healthy cluster. That was dropped on paper.
- A replica first counted as recovered once it had founded a lineage. If another restarted meanwhile, it stayed alone in that lineage, and one damaged disk
  then halted the cluster: 2 of 200 seeds of the replication simulation. It now waits for a majority, and 800 seeds pass.
- A new lineage at every restart of all replicas would also protect current disks from a majority that was rolled back. Aggregators would
  drop their updates each time, so records list terms instead.

**Tests.** `tests/deterministic/test_lineages.py`: on 4d3e2e4 no conflict is reported, for coordinators, for key holders and with a slow clock.
`tests/replication/test_disasters.py` runs eleven schedules under random clocks, and catches eight planted bugs. `tests/upgrade/test_release_0_3_0.py` checks that
replicas which are behind, or lost, agree on the lineage. The mutations `no_recovery` and `recovery_counts_own_disk` now spare a first start, which they only halted.
The schedule for `recovery_counts_recovering_peers` rolls disks back, since wiped ones no longer count; it also still runs with wiped ones. A seed in which a mutation only halts
the cluster is now skipped instead of failing the test, because replicas notice some of them.

**Original scripts.** `mistaken_restore_overwrites_majority`, `old_majority_erased_after_restore` and `restore_with_slow_clock_alters_versions`, also with `--five` and
`--twice`, pass. `returning_disks_erased_by_empty_cluster` and `key_holder_disks_erased_by_empty_start` require "No problems" after the first volume has returned, which is now
`restore_conflict`, so they end in a harness error. Copies that continue the rolling restart after 12 s pass: the jobs, budgets and revocations return.

**Cost.** `record.json` has format 3, and replicas a new path, so 0.3.0 cannot read the data again. A first start or restore takes one more round of queries. Later fixes cover [the last commit](new-last-commit-overwritten.md) beside replicas on snapshots,
and [what key holders charged](new-costs-of-another-history.md) without their volumes.
