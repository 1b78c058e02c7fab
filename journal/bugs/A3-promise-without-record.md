# A3: a disk with a promise and no record did not count as lost

**Found by** model testers of operations, durability and privacy. An unfinished replacement or a corrupt record, beside one wiped disk, let an old third disk continue.
Announced versions got other content, and key holders released a round twice. A later tester showed that with two survivors of five, status named the outdated one first.

**Cause.** Recovery counted a disk as empty only if it had neither promise nor record.

**Fix.** Recovery counts the disks that hold a [lineage](A1-younger-history-overwrites.md), instead of those that lack one. Every replica has a record from its first recovery on, so a
missing one always means damage. This also settles two leads: corrupt disks among five coordinators, and key holders that are one or two rounds behind.

- If `record.json` is lost, `committed.json` stands in. It adds to no majority, but it shows that an older majority is outdated, and keeps an older backup from overwriting the disk.
- If every record is lost, the cluster halts. It used to start empty, and then deleted the intact blobs.
- A conflict names only the survivor with the latest data.
- A single key holder with a corrupt record is told to start empty. It was told to restore a backup, which would have repeated its releases.

**Tests.** `test_disk_with_a_promise_and_no_record_counts_as_lost` in `tests/deterministic/test_lineages.py` gets no conflict on 4d3e2e4, and `test_job_pauses_while_most_key_holders_have_lost_their_records` failed with
`no_key_holder` before the pause was added. `tests/replication/test_disasters.py` has three
and five replicas, and the planted bugs `promise_counts_as_a_record`, `salvaged_record_is_ignored` and `lost_records_start_an_empty_cluster`.

**Original scripts.** `unfinished_replacement_defeats_restore_conflict`, `key_holder_replacement_releases_twice` (also `--corrupt`), `corrupt_record_defeats_restore_conflict` and
`restore_conflict_names_outdated_survivor` pass. `outdated_key_holders_stall_job` passes since the leader pauses the job with `key_lost` while the key holders report such a conflict.

**Cost.** Two corrupt records of three now halt the cluster even if the third disk is current, as two wiped disks did. One wiped and one rolled-back disk still look like one lost disk.
