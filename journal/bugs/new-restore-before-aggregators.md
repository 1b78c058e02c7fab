# A restored leader admitted revoked tokens before the aggregators started

**Found by** a model tester of [revocations](B5-revoked-tokens.md), by reading.

**Cause.** The leader awaited the lists of the registered aggregators, for at most 10 s. An outdated aggregator satisfied it, a failover ended the wait, and followers did not wait at all.

**Fix.** The restore writes the backup's undrained aggregators into the state. Until a leader has the lists of all of them, and of at least one, no coordinator admits a user or a client, and status reports
`restore_waiting`. There is no timeout: a lost aggregator is replaced, which only someone with the cluster directory can do. A command to skip one would have been open to the revoked token.

**Other copies.** A surviving coordinator's disk can itself be backed up and restored. Key holders have another list. With neither such a disk nor an aggregator's, the remaining state equals that of a cluster
in which nothing was revoked, so no fix exists. The same holds, until it joins, for an aggregator that was added after the backup. Aggregators' tokens are admitted during the wait, because they bring the lists.

**Tests.** `tests/deterministic/test_revocations.py`: the start after 30 s, and the only aggregator with a revocation through a failover. On 47fad43 both admit the revoked token.

**Cost.** A restored cluster is unavailable until each of those aggregators runs or is replaced. The state has `awaited_aggregator_ids`.
