# Tests that format 5 changed

| Test | Change | Why |
|---|---|---|
| `upgrade/test_release_0_1_0.py`, `test_release_0_3_0.py`: the running job finishes | It is cancelled with the remedy, exported, and continued by the same clients. No stored blob is downloaded again | A job of an earlier format no longer runs |
| `upgrade/test_client_directories.py`: the pending update survives | It is deleted; the costs still survive | Its job is cancelled |
| `codec/test_grid.py`: a grid raises `format_version` to 2 | Assertion deleted | Every new job has format 5 |
| `aggregation/test_candidates.py`: a job without `sum_group_size` (two cases) | Deleted | No job that runs has ungrouped blinding |
| The same: a job with noise accepts an update without a commitment | It is refused | That was the bug |
| `aggregation/test_losses.py`: `words_of_release_0_3_0_are_never_misread` | Deleted | Those clients cannot join a job |
| `aggregation/test_masked.py`: byte 20 of the header gives `format` | It gives `weight` | The byte is now `norm_factor` |
| `aggregator/test_uploads.py`: three tests of `3/` tickets, one of round 0 | One test each that these are refused | What is refused cannot count twice |
| `coordinator/test_selection.py`: copies under anonymous tickets, and in the round with the same base | Deleted; the case of named tickets stays | Every ticket names its client, and every header its round |
| `aggregator/test_capacity.py`: `abandoned_freeze_does_not_keep_space` | Each round has its own payload | It relied on round 0 |
| `aggregator/test_masked_uploads.py`: a spool file that is damaged at byte 6 | The sums must be right without a new upload; the other offsets are unchanged | The header is read from memory, and no longer shares a checksum with words |
| `coordinator/test_round_machine.py`: an extension does not wait for the last uploads after a loss | Both cases are unchanged; a new one waits after a recent loss | Present clients get time to send lost uploads again |
| `coordinator/test_aggregator_disks.py`, `aggregator/test_capacity.py`: lists of duplicates | They are `MergeRequest`s with the same duplicates | The leader also names what to merge |
| `aggregator/test_upload_queue.py`: `small_disk_refuses_a_new_upload` | The fake disk's free space falls with each file | It stayed constant, so the limit grew if the disk was measured between the two uploads |
