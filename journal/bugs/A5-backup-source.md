# A5: a backup harmed its source, looped, or could not save a survivor

**Found by** model testers of operations and of durability.

| Symptom | Cause | Fix |
|---|---|---|
| The leader resigned with `disk_failed`; a backup on read-only storage did not restore | Opening the source's blob store deleted partial files | The source is opened read-only |
| A backup never ended while a job ran | It repeated whenever the record had changed | The same missing blob twice is an error |
| A corrupt `committed.json` failed every backup, also of the last survivor | Nothing checked or replaced it | A running replica verifies it every 2 s. A survivor is saved from either record file |
| A survivor's backup lacked the last announced version | The leader wrote the file after the announcement, and a follower a heartbeat later | The leader writes it first. Of three coordinators, a follower's record is on a majority, and is saved |
| A mount point was refused | `lost+found` | It is ignored |

A follower among five cannot know whether its last record was committed. Saving it by default could give an announced version number other content, so the command warns, and
`--include-unconfirmed` saves it.

**Tests.** `tests/operations/test_backup.py`, `test_idle_replica_repairs_its_committed_record`, and `test_backup_of_any_survivor_holds_the_version_that_was_just_announced`, which gets version 1
instead of 2 on 4d3e2e4. The others fail there with each symptom. **Original scripts:** `backup_deletes_live_partial_file`, `backup_loops_on_lost_blob`, `corrupt_committed_record_blocks_backup`
and `read_only_source_refused` pass.

**Cost.** With several coordinators, each version waits for one more synced write of the record on the leader. Not measured.
