# B5: a suspended client paid for two whole updates of a few steps

**Found by** a model tester of earlier leads, and known as K29. A client that was suspended for 72% of round 2 trained 20, 1 and 3 of 20 steps, and paid as much as the others.
Script: `leads/suspended_client_pays_in_full`.

**Causes.** A round costs in full however little of it is left. The client also took the suspension for the duration of a step, and so ended that round and the next early.

**Fix of the second cause.** A step that spans a suspension is left out of the estimate of the longest step. The client then trained 20, 6 and 20 steps.
The test is `test_suspension_is_not_taken_for_a_long_step`. The report had blamed the next round's deadline.

**Fix of the first cause.** A private round of which over half was suspended is skipped without a charge. The signal is a native thread that wakes four times a second, and records any gap of over 1.25 s.
It needs no interpreter lock and reads no processor time, so a call on chats neither imitates nor hides a stop of the process. The share is that of the round's scheduled times.
The round is trained again once half of its steps fit the deadline, or after three extensions that are too short.

**Failed attempts.** A discount by the share of the round that was left [showed whether a client had chats](r6-new-charge-depends-on-load.md), and was undone.
The skip alone passed the script, but the repetition had time for only 3 steps, at the full cost. Now the client discards 7 steps, and sends three updates of 20.
SIGCONT was rejected as the signal, because a phone's freezer sends none.

**Tests.** `tests/client/test_suspension_monitor.py` stops a real process, and holds the interpreter lock for as long. `tests/client/test_speed_changes.py` has the shares and the repetition.
Its `test_round_that_a_suspension_covers_is_skipped_or_completed` now also writes the heartbeat's record: a jump of the virtual clock alone is what a held lock looks like. The script passes.

**Cost.** The thread runs while a job with a schedule is loaded, and closing the client waits up to 0.25 s for it. A skipped round's steps are lost.

**What remains.** A shorter suspension, or [many of under a second](r6-new-short-suspension.md), cost in full. Only a trainer that stalls the whole device for half a round, as by exhausting its memory, could cause a skip. That also delays every request.

## A sudden slowdown stays open

Its only signs are a late call and a slow measurement, and [a chat can cause both](r6-new-probe-shows-overdue-call.md). Two tests of `tests/client/test_speed_changes.py` are expected to fail.

## K28 stays open

A slow trainer without `measure_steps` pays for zeros. Such a trainer offers no step without chats, so the client cannot tell one that is always slow from one that is slow on a certain chat.
Any request, charge or skipped round that followed from the difference would show that chat. So the client must treat both like a fast trainer, or refuse all three.

I tried the refusal, as a load error in a private job without `round_seconds`. `examples/custom_trainer.py` then cannot take part in a job with the default settings, and
`test_the_custom_trainer_example_trains_in_a_private_job_without_measure_steps` fails. It would stop every fast trainer that follows the documentation, to protect slow ones, so it was not kept.
The heartbeat does not help: it shows that the process runs, and nothing of a step's cost. Nor does a benchmark of the library's, which measures the device and not the trainer's code.
`test_slow_trainer_without_measure_steps_sends_no_zeros` is still expected to fail.
