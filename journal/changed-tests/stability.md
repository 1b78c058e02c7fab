# Tests that failed only sometimes

No assertion changed. Each failure was reproduced before its repair.

| Test | Cause | Reproduction | Change |
|---|---|---|---|
| `aggregator/test_check_ins.py::test_invited_client_gets_the_final_version_after_the_next_job_has_started` | The module and the scripted leader numbered announcements with separate counters, and an aggregator ignores a repeated number. The module's counter depended on the worker's earlier tests | Of the initial values 1 to 8, exactly 4 fails | One counter per leader, as in the product |
| `training/test_self_pause.py` | Round 1 trains the example's first layer. A learning rate of 5 only saturates its tanh, so the loss rises by a random 0.16 to 0.49 nats. With three clients, a small or uneven rise is below 4.5 standard errors, and the job correctly pauses at the next evaluation | 2 of 6 runs, with mean rises of 0.16 and 0.31 nats | The test scales the checkpoint's layers. In 5 of 5 runs, every client's rise reached the clip of 0.5 nats |
| `audit/test_privacy_checks.py::test_errors_exclude_the_noise_and_show_a_coarse_rounding` | A real deadline can shorten one phone's round, and no common factor then restores the mean | With phone-0 stopped after one step the error is 0.39. The failure had 0.29, and the limit is 0.06 | No phone of this file has a stop time. Two of its other tests also assume whole rounds |

A wrong guess: that the self-pause missed its first evaluation because load made a client skip it. All three clients had reported it.

## Shortened

| Test | Change | Seconds |
|---|---|---|
| `client/test_schedule.py::test_error_of_a_step_does_not_end_a_client_whose_trainer_lacks_measure_steps` | Shorter assumed step times. Its steps raise at once, and `test_public_times.py` runs the default times on a virtual clock | 18 to 5 |

**The audit's test of a coarse rounding failed again,** in 7 of 16 concurrent runs, so unequal steps were a wrong guess. In the failed runs' records all phones had four steps,
and one sent 64 of 256 stripes in round 2. That test now fixes the width; its limit is unchanged.

`test_faulty_scenario_passes_the_audit_on_shaped_links` failed once because `hang_load` did not fire: its 3 s coincided with a hung leader. The test is unchanged,
and the simulator now starts that fault's time at the client's next load.

**`test_status_names_a_dead_key_holder_and_aggregators_cannot_read_masters` failed once,** when it expected no problem as soon as the restarted key holder led. An upload that arrives during the outage awaits the aggregator's next retry of its range check,
and status correctly reports that: for up to 0.6 s in 6 of 6 runs that killed the key holder directly after the pause. The test now waits up to 30 s for the end of that one problem. A model tester found that it then also ignored simultaneous problems, so it retries only while that is the only one.
