# Intermittent tests of clients and operators

The failures were provoked with two test workers per core, and with random pauses of the event loop, executor threads, `fsync`, child processes and the interpreter.
"At 1 s" names the longest pause. No product code changed.

| Test | Cause | Change | Why it is as strict | Failures before, after |
|---|---|---|---|---|
| All (`tests/conftest.py`) | With the suite collected, a full garbage collection visits 710,000 objects and stops all threads for 0.8 s of processor time. Each load of a scheduled job runs one, and a tiny job's stall timeout is 1 s | `gc.freeze()` after the collection | No assertion changed. A worker already had this state after its first in-process node, because `open_node` freezes | Not counted |
| `operations/test_running_cluster.py` (`verify_job`), `client/test_job_moves.py`, `client/test_schedule.py` (four tests), `client/test_resync.py::test_invalid_update_forces_verification_and_is_trained_again` | They asserted no resync, or only one of a given reason. Since [A4](../bugs/r6-A4-resync-loops-on-damaged-base.md), a client resyncs if its one query of a committed round's outcome gets no answer, as during a server's restart or a pause of 1 s | They use `list_resyncs`, which omits exactly those resyncs. `test_job_moves.py` records each client's events separately | Each omitted resync needs its own request that ended without an outcome after the round's commit, for that block. Any other resync fails as before. `client/test_resync_filter.py` tests the filter | Key rotation: 1 of 1 at 0.3 s, 0 of 6 at 0.3 to 2 s. Job moves at 1 s: 2 of 3, 0 of 3. The others: none seen |
| `client/test_trained_values.py::test_resync_downloads_the_base_only_if_that_is_damaged` and `test_client_that_starts_late_reports_the_same_differences_as_a_member`, `client/test_rounds.py::test_next_round_trains_while_the_previous_update_is_undelivered` | They hold one round open and wait for the next round's update. A paused client skips that round when its deadline has passed, and only the oldest round's deadline is extended | The fixture `ignore_deadlines` | No assertion changed, and none concerns a deadline | At 1 s, the first: 1 of 33, 0 of 24. The others: none seen |
| `client/test_trained_values.py::test_client_that_starts_late_reports_the_same_differences_as_a_member` | Its wait for "version 8" matched a block of the first download. The reference of round 14 is fetched later, between rounds, and each new version cancels that download | The member also holds round 12 until the device stores version 8 | No assertion changed. The device must still fetch the reference by itself | None seen. A trace showed the cancelled download |
| `client/test_rounds.py::test_client_with_one_example_shows_the_pace_and_steps_of_any_other` | After a pause, the deadline shortened the round to 5 or 6 of 8 steps. Its count of real steps also needs the trainer's thread within 0.4 s | `ignore_deadlines`. The count of real steps moved to `test_scheduled_steps.py::test_client_with_one_example_trains_one_step_and_is_allowed_all` | Every assertion remains in one of the two | At 1 s: 2 of 11, 0 of 8 |
| `test_slow_steps_send_a_partial_update_and_do_not_lower_the_time_share`, `test_device_that_has_become_slower_runs_fewer_steps`, `test_short_deadline_leaves_time_for_the_longest_step` | By design, a private update is zeros if the trainer's thread is late. The second test leaves 0.7 s | Moved from `client/test_schedule.py` to `client/test_scheduled_steps.py`: the shipped client and the scripted service on a virtual clock | The same trainers, steps and assertions. The second fails if `should_continue` ignores the real steps' durations | None seen |
| Four property tests without settings of their own, in `client/test_read_batcher.py`, `training/test_examples.py`, `protocol/test_job.py` and `security/test_manifest_signatures.py` | Hypothesis fails an example that takes 0.2 s | A profile in `tests/conftest.py` without the deadline and the health check `too_slow` | The same strategies, numbers of examples and assertions. None concerns time | Three of them at 0.5 s: 2 of 45, 0 of 45 |
| All with `use_virtual_clock` | The heartbeat thread records pauses of the real clock. If the machine's uptime is below the virtual time, the client takes one for a suspension | The decorator disables that record | The tests write their suspensions to the monitor themselves. `test_suspension_monitor.py` tests the real heartbeat | None seen |

## Unchanged, and still dependent on real time

None of these failed, with pauses of up to 2 s.

- Tests that assert the kinds of downloads (`client/test_rounds.py`, `test_resync.py`, `test_trained_values.py`, `training/test_gguf_jobs.py`) would count the download of a resync after an unanswered query.
- `training/test_job_commands.py::test_the_custom_trainer_example_trains_in_a_private_job_without_measure_steps` needs each of eight results within its schedule of several seconds.

## The inner pytest runs of `codec/test_precompiled.py`

`test_each_bundle_gives_the_golden_vectors_without_a_compilation` once exceeded the watchdog of 300 s on a loaded machine, right after its inner pytest had printed 100%. Its timeout was first raised to 900 s without a diagnosis, which another model [checked](after-0.5.0.md#the-restorations-and-three-later-commits).

**Cause.** Without `--basetemp`, pytest creates a numbered temporary directory, and deletes all unlocked ones but the last three between its last test and its summary.
The three inner runs therefore deleted the files of up to three earlier test runs, within the outer test's watchdog. That matches the point of the delay, but the original failure's directories no longer exist.

**Change.** Both tests pass a `--basetemp` below their `tmp_path`, and the default watchdog applies again. No assertion changed, which a model tester confirmed. No other test starts pytest.

| The first test on two cores, one run each | Its two inner runs | Total |
|---|---|---|
| Before, with three earlier directories of 50,000 files each | 27.7 and 21.4 s | 93 s |
| After, with the same directories | 3.0 and 2.6 s | 51 s |
| After, with two busy loops on those cores | Not measured | 105 s |

About 37 s of the total is the build of the bundles, which happens once per test run. The other tests that may run or await it, in `training/test_small_client.py` and `test_apply_command.py`, are unchanged.
With the busy loops, the latter took 91 s including the build.
