# Tests changed for the new allocator

[The design](../allocator.md) explains why. The old tests are in 5ec8c67f.

The model's simplified schedulers are replaced by real ones. Its rounds take 20 s instead of 5 s, and `min_updates` is at least 2, as in a real job.
A bound that assumed that clients move at once now includes `START_SECONDS`, the time of a release at a commit.
"Preemption" below means that the test required a job to take another's minimum, which can no longer happen: `test_a_higher_priority_does_not_preempt_a_running_job_s_minimum` checks the opposite.

## `coordinator/test_allocator.py`

| Old test | Now |
|---|---|
| `sixteen_jobs`, `priority_divides`, `a_low_priority_keeps`, `few_eligible_clients`, `idle_clients_are_filling`, `half_of_the_clients_fail` | The same situations on real schedulers. The last runs 7 of the 252 choices. `priority_divides` has the scheduler's rotation instead of random releases, and a tolerance of 8 instead of 1 or 10 |
| `clients_that_suffice_for_one_job` | `..._go_to_the_higher_priority`, and `two_jobs_below_their_minimum_do_not_block_each_other` |
| `a_job_of_format_6` | Deleted with job formats per client. Capabilities are eligibility conditions |
| `cannot_commit_keeps_only`: too large | `cannot_reach_its_minimum_keeps_only` |
| The same: outage | Reversed: `a_server_outage_does_not_count_towards_the_timeout`. Every job needs the key holders now |
| `stalls_without_a_known_cause` | `a_job_releases_its_minimum_at_its_commit_timeout` |
| `two_jobs_commit_if_the_clients_that_work` | `two_endless_jobs_commit_if_their_reliable_clients_are_disjoint` |
| `fail_in_both_jobs_rarely_interrupt`, `clients_are_all_silent` | `a_healthy_job_keeps_its_minimum_and_its_period`, which allows no interruption |
| `a_silent_client_costs_a_job_with_long_rounds` | A job without a commit releases nothing before its timeout: `releases_its_minimum_at_its_commit_timeout`, `a_slow_load_costs_a_job_no_share` |
| xfail `replaces_deadlocked_clients_from_the_minimum` | Preemption. From a surplus it passes: `replaces_its_hung_clients_from_another_s_surplus` |
| The five tests of routing | Unchanged, except for the fixture |

## `coordinator/test_allocation_progress.py`

| Old test | Now |
|---|---|
| The three liveness properties | The same, with private jobs. The bound is 12 hours instead of 6, and the default is 12 seeds instead of 27, because real schedulers are slower |
| `fails_on_all_clients_leaves_a_healthy_job`, `fast_and_slow_loads_leaves` | `a_healthy_job_keeps_its_minimum_and_its_period`, always with 300 seeds |
| `two_slow_jobs_need_no_second_load`, both `three_slow_jobs_start` | `slow_jobs_need_one_load_each`, with loads up to 400 s. Each job may wait for the previous one's first commit |
| `highest_priority_gets_scarce_clients` | Preemption |
| `replaces_clients_that_go_offline` | The replacements come from a surplus instead of a minimum |
| `a_slow_load_costs_a_job_no_share`, `run_in_turn` | Stricter: one load, up to 500 and 550 s |

## `coordinator/test_slow_load_limits.py`, now `test_commit_timeout.py`

| Old test | Now |
|---|---|
| xfail `three_jobs_with_loads_of_100` | Passes as `slow_jobs_need_one_load_each` |
| xfail `first_of_two_jobs_that_run_in_turn`, long and mixed | Pass as `slow_jobs_that_run_in_turn_need_one_load_each` |
| xfail `loads_of_10_and_400`; `mixed_speeds_leaves`; `silent_first_loads_are_not_replaced` | Pass as `a_healthy_job_keeps_its_minimum_and_its_period` |
| `first_load_of_130`, `slow_evaluation_leaves`, `full_cohort_takes_no_client`; `slow_evaluation_ends_in_its_first_term` and its xfail of 400 s | Pass as `a_slow_job_gets_no_more_clients_than_a_fast_one`, in a fleet that holds both minima |
| `no_client_moves_during_a_reload` | The same |
| `whole_timeout_after_a_moving_download` | `the_timeout_starts_when_a_moving_download_ends` |
| `steps_do_not_extend_the_term` | No step extends a timeout: `releases_its_minimum_at_its_commit_timeout[refused_update]` |
| `first_loads_hang_takes_another_job_s_surplus`; xfail `clients_all_hang` | Pass as `replaces_its_hung_clients_from_another_s_surplus`, after the timeout instead of within 150 or 300 s |
| xfail `exchanges_a_finished_client` | Passes as `jobs_without_a_surplus_exchange_a_client`, after the timeout |
| xfail `releases_its_finished_ones` | Preemption: the evaluation never gets the training job's clients. `a_timeout_keeps_the_open_rounds_and_their_updates` has the release |

## `deterministic/test_allocation.py`

Jobs that must time out declare `commit_timeout_seconds = 60`, the former timeout of these jobs. The limits are unchanged unless the table says so.

| Old test | Now |
|---|---|
| xfail `one_working_client` | Passes. A deadlock now blocks the unload, as in the real learner, instead of the next job's round |
| xfail `slow_steps_..._in_another_schedule` | Passes |
| `every_viable_job_finishes`, `cannot_commit_gives_up` | Refused checks replace refused values, which needed a plain job. The latter also checks the status, and allows 90 s for version 1 and 30 s more for version 3 |
| `range_checks_are_refused` | The case `refused_updates` of `cannot_commit_gives_up` |
| `cannot_commit[key_holders]`, `takes_its_clients_back_after_the_outage` | They needed a plain job that runs without key holders. Now `keeps_its_clients_through_an_outage_of_the_key_holders` |
| `replaces_faulty_idle_clients` | It needed preemption, so the other job has one more client |
| `moves_while_its_cohort_is_recorded` | A timeout moves the clients instead of a priority, so it has 120 s instead of 60 |
| `upload_gains_no_byte` | It called the real `receive_body`, which the simulated network cannot serve for a body of several packets. It now calls the simulation's |
| `first_has_invited_all_clients` | Stricter: no withdrawal from either job |
| The two tests of incomplete evaluations | The training job is paused first, because the evaluation needs its minimum |

## Others

| Test | Change |
|---|---|
| `test_round_machine.py`: `replacements_wait_until_the_first_timeout` | Deleted with `has_waiting_replacements`, which only extended a lease |
| `test_job_failures.py` | The planted error accepts a keyword argument |
| `test_idle_clients.py` | The limits of the rate follow the new reserve: 10, 90 and 92 a second instead of 7, 31 and 34. The test of job formats is deleted with them |
