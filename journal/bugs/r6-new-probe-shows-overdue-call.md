# new: one slow step changed a private client's schedule

**Found by** a model tester, with `probe_beside_overdue_step_changes_pace`. One step computed for 9 s on a client with one core, and the next five versions took 1.6 times as long. A step that slept changed nothing.

**Cause.** A speed probe that the trainer's thread could not start in time ran beside the overdue call, measured that call's load, and replaced the schedule. The seeded tests' slow calls only slept.

**Fix.** A private job keeps the schedule that was measured at its load. The trainer still gets its `measure_steps` calls at the same public times, and sizes its steps by them. Jobs without a guarantee follow the speed as before.

**Why no later measurement can be used.** Suppose that the schedule follows a slowdown when no call is overdue. To hide a call, it must then also follow that slowdown beside the call, and must not follow the call's own load at a constant speed.
The measurement is the same in both cases, and the library cannot stop a native call. [The full argument](r6-H2-slow-first-measurement.md#no-signal-can-renew-the-pace) covers later jobs and other signals.

| Rejected | Why |
|---|---|
| Discard a probe beside an overdue call, or run it afterwards | A real slowdown itself makes a step on chats overdue, so the time of the change would show the chats. `test_operator_sees_the_same_whatever_the_trainer_does` covers that case |
| Follow only speed-ups | A call's load then hides one |
| The probe's processor time | The trainer reports its own times, which may be those of other threads or an accelerator. And the chats' load heats the device |

**Tests.** `test_load_of_an_overdue_call_changes_no_later_round` and `test_private_schedule_ignores_a_measurement_that_the_trainer_still_makes`. The script passes.

Five tests required a private schedule to follow the speed. They keep their assertions, in a job with `round_seconds` and no guarantee: `only_a_large_change_of_speed_changes_the_schedule`, `schedule_follows_a_slowdown_of_only_the_longest_step`,
`slowdown_is_followed_although_no_deadline_leaves_time_for_the_probe`, `second_attempt_after_a_slowdown_has_ended_is_in_time` and `device_whose_step_has_become_longer_than_a_round_trains_again`.
The private case of the fourth, and `test_private_schedule_follows_a_slowdown_after_two_rounds`, are now expected to fail.

**Cost.** Until a restart, or a job with another workload:

- A device that has slowed down trains fewer tokens a round. If its shortest step outlasts a round, it sends zeros at the full cost, where it used to recover after two rounds.
- A device that was slow during the load [keeps that pace](r6-H2-slow-first-measurement.md), whatever the factor, and may miss every deadline.

## The next job

**Found by** a model tester, with `abandoned_call_sets_next_jobs_pace`. A step of 12 s outlasted the unload, the next job was measured beside it, and all of that job's rounds took twice as long.

**Fix.** A client reuses its first times for every private job with the same workload: the tensors' shapes and type, `kind`, `batch_size`, `max_length`, `local_steps` and `round_seconds`. It still makes the measuring calls, and never tests for a running call.
`tests/client/test_reused_measurements.py` covers it, and the script passes.

**What remains.** The first private job of another workload is measured beside such a call, and its times last until the restart. So is the encoding for other stripes or `upload_bits`, and the duration of each load. Waiting for the call would show it too, and another workload's times would empty the updates. A strict xfail shows it.
