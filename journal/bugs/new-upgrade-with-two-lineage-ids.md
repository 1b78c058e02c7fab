# Restarts during an upgrade gave one history two lineage ids

**Found by** a model tester of [lineages](A1-younger-history-overwrites.md), by reading. With one empty replica, the cluster then made no progress.

**Cause.** The id derives from the replicas' process ids. If one restarted between the queries of the two replicas with data, each stored another id, and neither had a majority.

**Fix.** If no lineage has a majority, a record that an upgrade has only named counts like an unnamed one. The empty replica joins one id, and the other follows that majority.

**Test.** `upgrade_beside_an_empty_replica_survives_restarts_between_its_first_writes`: "no progress" without the fix. **Cost.** None.
