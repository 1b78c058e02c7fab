# New: a leader's salvage of a lost index blob deleted intact data

**Found by** a model tester, in [the first fix for lost index blobs](r6-new-lost-index-blob.md). No release had it.

| Script | Result |
|---|---|
| `salvage_deletes_patch_from_backup` | The rebuilt `permanent_blobs` omitted a missing patch, and the next backup deleted its intact copy |
| `peer_read_error_deletes_version` | The same rebuild made a follower delete a patch that had been unreadable for 30 s |
| `peer_read_error_cancels_job` | Such a read error on a `history` segment cancelled a job and dropped its statistics |

**Cause.** The leader committed a record that referenced less than before. It cannot know that a loss is permanent: a peer answers 404 for an unreadable file, and a backup may have a copy.
A backup compared only manifests, so a damaged source also replaced saved statistics, and a saved patch that was unreadable.

**Fix.** The leader's salvage is deleted. A leader without an index blob resigns after 2 s, and `blob_lost` names the file until a peer, a coordinator's memory or the operator supplies it.
Only a backup and a restore salvage, and they name the loss. A damaged source updates a backup only if every saved job keeps its blobs and statistics.

A separate answer for an unreadable file was rejected, because it would not protect a copy in a backup.

**Other places, by reading.** A replica that catches up without a blob that all peers deny deletes nothing: its record references the blob, the backfill keeps asking, and the peer keeps its unreadable file.
While an index blob is unread, a replica collects no garbage and reports no blob as unreferenced. Replication is unchanged.

**Tests.** `tests/operations/test_lost_indexes.py` follows both remedies of the runbook. `test_leader_starts_without_a_segment_of_each_log_of_a_job` tested the deleted code.
`test_new_backup_restores_a_job_without_a_segment_of_each_log` keeps its damage and assertions, after a backup and a restore. The three scripts pass.

**Cost.** If no coordinator has an index blob on disk or in memory, no job is served until the operator acts. The status then also reports that no aggregator takes uploads.
A coordinator that has lost its saved revocation list too gives no status, and names the blob only in its log.
A blob that is damaged in both the source and the backup requires a new backup directory.
