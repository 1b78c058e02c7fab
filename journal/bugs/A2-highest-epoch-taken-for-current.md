# A2: aggregators and clients took the highest epoch for the current history

**Found by** model testers of operations and of durability. After a start without the volumes, running aggregators refused the real cluster. After an undone
restore, clients ignored it for good. After a restore, an aggregator answered `counted` for rounds that no version listed.

**Cause.** Both kept the highest epoch that they had seen, and the aggregator's catalog only ever grew.

**Fix.** Exchanges, seal labels and reply positions carry the [lineage](A1-younger-history-overwrites.md). An aggregator that a leader of another lineage calls starts
afresh within its process. Resetting single fields would have missed one sooner or later, and clients only send their updates again to a new incarnation. A client
compares positions within a lineage, and changes lineage only on a reply with `has_leader`, so that an aggregator which is cut off cannot take it back. The JavaScript
client does the same. `cluster_id` is unchanged, because a restore keeps the client's job and budget.

**Tests.** `tests/deterministic/test_lineages.py`: on 4d3e2e4 the job never finishes after an undone restore. It has a planted bug for the aggregator and one for the client.
`tests/client/test_check_in.py` and `tests/aggregator/test_check_ins.py` cover `has_leader` and seal labels. The JavaScript rule has no test of its own.
**Original scripts:** `returning_cluster_fenced_by_aggregators` (also `--key-holders`), `undoing_restore_strands_clients`
and `upload_answers_after_restore` pass.

**Cost.** Two optional fields in a reply. After a restore, aggregators refill their caches.
