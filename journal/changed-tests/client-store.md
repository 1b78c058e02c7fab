# Tests that the client's store of a base plus trained values changed

| Test | Change | Reason |
|---|---|---|
| `client/test_machine.py::test_blobs_that_a_load_is_reading_outlive_later_versions` | It loads version 4 instead of 0, and expects that none of its blocks remains instead of one | Version 0 is never deleted now |
| `client/test_machine.py::test_block_that_the_next_version_replaces_is_downloaded_once` | It lists every download's version instead of its block | The client also fetches a reference |
| `client/test_rounds.py::test_job_runs_to_a_verified_final_model` | 9 blobs remain instead of 6 | Version 0 stays |
| `aggregator/test_downloads.py::test_raw_full_and_jump_revisions_are_exact_and_built_once` | It counts the calls of both encoders | A full patch has its own |
| `training/test_streaming.py::test_a_provisional_block_costs_only_its_changed_values` | The block is written through `TrainerBlocks`, with the same limit on memory. The comparison with a trainer that copies is gone | The trainer gets the trained values, and no longer searches an array for differences |
| `client/test_disk_store.py::test_unreadable_files_count_as_damaged` | `open_revision` replaces `map_block` | |
