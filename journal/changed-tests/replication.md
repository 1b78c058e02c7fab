# Changed tests: replication

Paths are in `tests/replication/` unless stated.

## Without etcd

| Test | Change |
|---|---|
| `test_etcd_settings.py`; `etcd_heals_after_losing_its_quorum_and_data`, `external_etcd_grants_one_lease...` | Deleted: there is no member and no lease |
| `failover_after_pause_kill_and_shutdown...`, `leader_with_full_disk...` | No longer wait for a member to exit or heal |
| `replica_with_empty_or_old_disk_waits...` | Waits 2 s in the halted state, instead of waiting for etcd's quorum |
| The simulation's `UnreliableElection` | Each candidate waits for a random time, with the lease's former refusal rate, so that several still compete |
| `operations/test_diagnosis.py`: `a_single_coordinator_is_not_sent_to_etcd` | Checks that it is not told to check ports |
| `operations/test_provisioning.py` | A coordinator has two ports. The shared port is now its replication port |

## Blob ownership and repair

| Test | Change |
|---|---|
| `replica_exits_only_after_the_last_file_of_a_copy`, `copy_continues_while_it_overwrites_files_of_the_same_size` | The wait is gone, because a start on half a copy is harmless. `copy_is_complete_although_the_replica_restarts_after_each_file` checks that |
| `orphan_from_before_the_start_is_collected_once_no_copied_blob_remains`, `released_blob_is_kept_until_a_copy_has_been_idle_for_the_grace` | Both tested the copy timers. `copied_blob_delays_no_deletion_of_an_own_blob` replaces them, and the two former expected failures cover a shared blob. One that the copy has not rewritten is no longer kept for 120 s |
| `orphan_from_before_a_restart_and_a_backward_clock_step_is_deleted` | Steps the clock instead of the file's time, which would mark it as another process's |
| `corrupt_file_is_deleted_once_its_blob_is_released_or_repaired` | Corrupts the content and keeps size and time, as a disk does. A rewritten file is another process's |
| `coordinator/test_history_cost.py`: `replicas_keep_repair_and_release_a_history...` | No longer ages the files with `utime`, for the same reason |
| `blob_that_a_copy_is_overwriting_is_not_deleted_as_corrupt` | Hooks the hash function, where the retry now is |
| `test_quarantine.py`, now `test_damaged_blobs.py`: both `..._if_its_rename_fails` | Nothing is renamed. `unreadable_blob_is_restored...` and `corrupt_blob_counts_as_missing` keep their outcomes |
| `unreadable_blob_outlives_truncated_replacements` | Now with truncated downloads. The file keeps its name, so an operator's `cp` over it overwrites it |
| `scrub_continues_after_an_error_of_another_file` | Fails `open` instead of `unlink`, which the scrubber no longer calls |
| `leader_resigns_after_a_read_error_that_no_repair_removes` | Uses a real blob, because the repair is now tried first |
| `replica_starts_with_a_damaged_inode_of_a_referenced_blob` | Stricter: the blob must be repaired, also if no rename can replace the inode |

## Exclusion

| Test | Change |
|---|---|
| The simulation's `stop` fault | The process ends when its main task has ended, instead of after 0.5 s, so that the exclusion before a stop runs |
| `has_converged`, in both simulated clusters | Stricter: every replica must also be readmitted |
| Four mutations of `recovery.py` | The same edits, on the renamed text |
| `deterministic/test_lineages.py`: `undo_a_restore` | Four elections give the restored lineage the higher epoch, which the wall clock did before |
| The mutation `clock_identifies_descendants` | Epochs no longer come from a clock, so it could not fire. `minority_continues` makes the same edit without that condition |
| The mutation `restore_contains_later_records` | Terms usually mask it, and one seed of 30 caught it. Its new schedule restores a backup without terms |

## Distant peers

| Test | Change |
|---|---|
| The mutation `takeover_ignores_peers` | A directed schedule replaces the search of random seeds, which took 54 s |
