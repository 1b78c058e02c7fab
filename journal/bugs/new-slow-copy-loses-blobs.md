# A slow copy into a running replica lost blobs

**Found by** a model that reviewed [the earlier fix](new-directory-replaced-under-a-replica.md), and copied a finished job's data into a single coordinator under a supervisor. The export then failed.

| Copy | Lost, of 16 blobs | Cause | Fix |
|---|---|---|---|
| One live blob is overwritten in 20 s | 1 | The file did not grow while it was hashed, so it was deleted as corrupt | It is renamed into a quarantine, and returns once it matches its digest |
| The record first, then a pause of 20 s inside a blob | 1 | The same, after the restart | The same |
| `lock` first, then that pause | 6 | After the restart, the preserved modification times had ended the grace | The grace counts from the status change time, and does not end once another process has added a blob |

The wait for the copy's end also missed overwritten files of the same size. It now compares status change times too.

Blobs that arrive slowly before their record, without a restart, were already kept. A record of the lineage from which a restore forked still stops the replica,
[unless the backup includes it](new-earlier-record-undoes-restore.md): copying it back undoes the restore, as on a stopped node.

**Limit.** A running replica cannot know of a copy that shows nothing. It still deletes a blob that its own history releases although a later record of the copy names it, and
the first part of a copy that pauses for 120 s across a restart. Keeping such blobs for good would keep a key holder's seeds.

**Test.** `tests/replication/test_replaced_directory.py`: `copy_continues_while_it_overwrites...`, `blobs_of_a_copy_survive_a_restart...` and `blob_survives_a_copy_that_pauses...` fail without the fix.

**Cost.** A corrupt file uses space until its blob is repaired or released, and is hashed once more.
