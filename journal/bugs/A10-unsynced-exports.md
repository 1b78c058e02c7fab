# Exports, profiles and enrolments were confirmed before any fsync

**Found by** a model tester of durability, who copied a block device 8 s after "Exported". The weights and the provenance file were empty.

**Cause.** `stage_export` renamed a directory of unsynced files. Bulk profiles and enrolments skipped `fsync` on purpose, and SQLite does not
sync the deletion of its journal, which is the commit, below `synchronous = EXTRA`.

**Fix.** `sync_files` syncs written files and their directories. Exports call it before the rename and sync the parent afterwards.
`write_toml_files` does the same for lists of devices, and `write_toml_file` has lost its switch. `model` now lies above `storage` in the import order.

**Two leads in the same code** were real. A killed export left its scratch directory, which made the output directory "not empty"; the scratch
directory now has a lock, and one without a holder is deleted. The blobs of `--history` were copied unverified; every copy is now hashed.

**Tests.** `tests/model/test_export.py`: `every_file_and_directory_of_an_export_is_synced`, `a_damaged_blob_of_the_history_fails_the_export`,
`the_remains_of_a_killed_export_do_not_block_the_next_but_a_running_one_does`; `tests/operations/test_provisioning.py`:
`files_for_a_list_of_devices_are_synced`. All fail on 4d3e2e4. SQLite's own sync has no test. The original script passes.

**Cost.** `token issue --devices` for 20,000 clients, three alternating runs on a busy machine: 12.0 to 17.0 s before, 19.7 to 20.7 s after.
