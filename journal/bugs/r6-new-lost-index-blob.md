# New: one flipped bit in a job's history blocked every backup, and every job after a restart

**Found by** a model tester (`corrupt_history_segment_blocks_backup`). With one coordinator and a corrupt segment of an old job's `history`, backups saved nothing, and after a restart the leader resigned 8 times a second.
The same tester noted that after a partial restore, neither `job status` nor a later backup marked the incomplete jobs.

**Cause.** A record's state was decoded whole or not at all, and [the earlier fix](r6-B3-damaged-backup.md) covered only content blobs. Nothing wrote a lost index blob again, although its content was in memory. A restore printed the jobs' losses once, and stored none.

**Fix.** A running coordinator rewrites an index blob that no replica has. Otherwise `coordinator/state/salvage.py` decodes the rest, for a backup or a restore. A backup first tries its own copy.
A leader refuses. At first it salvaged too, which [deleted intact data](r6-new-leader-salvage.md).

| Lost | Result |
|---|---|
| A segment of `manifest_digests` or `permanent_blobs` | Rebuilt from the manifests' parents, without loss |
| A segment of `history` | The statistics up to it are dropped. A backup that has them is left unchanged |
| A segment of a service log, or the index of ended jobs | A backup saves the rest into a new directory, names the loss, and states no cumulative epsilon afterwards. |

The last row's refusal is no known issue. It needs damage on every coordinator's disk, which is beyond the [fault model](../../docs/guarantees.md#fault-model), and the remedy there is a restore.

`JobRecord.losses` keeps what a job lacks, and `job status`, backups and restores print it.

**Failed attempts.** Encoding the decoded entries again gave other bytes, since `0` is read as `0.0` and an earlier release's entries lack fields. So a segment of structs keeps its bytes.
I also considered keeping the reference to the lost segment, but a replica with an unread index collects no garbage.

**Tests.** `tests/operations/test_lost_indexes.py`. The script passes.

**Cost.** A coordinator keeps the bytes of those segments and of the ended jobs' index in memory. Job records and `JobStatus` have the new field `losses`.
