# Tests changed with the held-out choice, the guard and the schedule

## Held-out choice

| Former test | Now |
|---|---|
| `test_dataset`: copies of the held-out chat; an edited record of a drawn chat; a growing file with a shared exchange; records that continue the held-out chat (two); returning held-out chats (two); a deleted held-out chat; an edited copy; an edited chat with a shared opening (`xfail`). `test_held_out_changes`: a prepended chat. `test_trainer`: the choice survives a reload | `test_held_out.py::test_no_reply_is_both_trained_and_held_out` applies seven kinds of edit, deletions, returns and reorderings, with and without a wipe |
| `the_only_distinct_chat_is_trained_and_not_held_out` | Reversed on purpose: see [the choice](../held-out-choice.md). `client_whose_chats_are_all_held_out_says_so` |
| `job_gets_the_losses_of_only_one_held_out_example` | A difference is paired, so the example may change between rounds. `both_losses_of_a_pair_are_of_the_same_chat_although_the_file_changes` |
| Counts of "all chats but one" in `test_dataset`, `test_trainer` and `test_crafted_templates` | Texts and counts follow the hash. `rounds_lower_the_loss` compares the trainer's loss with that of the held-out chats, within 0.05 instead of 0.1 |

## Memorisation guard (`test_history.py` is now `test_memorisation.py`)

| Former test | Now |
|---|---|
| Five tests of first losses from diverged rounds and versions, with the `xfail`; one example with a very high loss | `losses_of_a_diverged_version_affect_no_later_step` |
| Continuation, rollback, reload and restart | `guard_survives_a_restart_and_a_continuation_but_no_rollback`. Any origin other than the end of the client's last job now resets all counts |
| A continuation with another `max_length` | No stored ratio remains to convert. Other windows are new examples |
| A change of the held-out chat (seven files) | `change_of_the_held_out_chat_keeps_the_guard`; nothing stored refers to that chat |
| The checks' passes fit the schedule (two); a round ends during an fsync | `private_round_needs_no_file_and_no_further_pass` |
| `read_error_does_not_reset_the_history` | The file no longer decides what is held out. `read_error_only_restarts_the_guard` |

## Schedule

| Former test | Now |
|---|---|
| Three `xfail` tests: no `measure_steps`; a hang without `set_cancel_event`; the first short round. Also: the time of a skip or a speed-up hides the running step; a correction's delay is not in the pace | `test_public_times.py` compares whole traces for 4 trainers, 4 methods, 5 changes of speed and 7 faults. `round_that_a_slowdown_empties_is_skipped` has both trainers |
| `only_a_large_change_of_speed_changes_the_schedule` | The limit is the margin of 1.5 in both directions, instead of 2 for a slowdown |
| Six tests of the probe's slot: a long probe fills a round, is reserved, alternates with rounds, or has no time before the deadline; a pause during it | There is no slot in every round. `long_measurement_costs_no_step_and_a_twentieth_of_the_time`, `suspension_during_one_measurement_lengthens_no_round`, `slowdown_is_followed_although_no_deadline_leaves_time_for_the_probe`, `round_whose_deadline_leaves_no_time_for_the_longest_step_is_not_started` |
| The pace counts the corrections (two) | It always counts one. `round_lasts_its_budget_on_its_block_and_trains_all_of_it` |
| `sends_zeros_in_every_round_while_its_trainer_is_blocked[evaluate_held_out]` | From round 3, which evaluates first |
| `test_step_meter`: a busy period; later measurements | The same situations, with the benchmark that replaced later steps |
| `test_encoder_restart`: the measurement waits for a restart (two); rounds on cached examples (three); the first chat's kill (`xfail`) | A step waits for the restart. `round_trains_all_chats_although_one_gets_the_process_killed`, `longest_step_covers_the_start_of_the_process`, `restart_is_suspended_at_the_timeout_of_its_step` |
| `cancelled_call_frees_the_thread_and_suspends_the_template` | The step returns False instead of raising, which keeps earlier steps |
| `client_with_one_example_shows_the_pace_and_steps_of_any_other` | Its trainer declares its 0.05 s per step. The assertions are unchanged |
| `an_ignored_label_is_named_and_metadata_is_not` | Another text, because the former one is held out and adds a warning |
| `TinyTrainer` | It declares its times, so that private test jobs stay short. `UnmeasuredTrainer` does not |
