# B5: a suspended client paid for two whole updates of a few steps

**Found by** a model tester of earlier leads, and known as K29. A client that was suspended for 72% of round 2 trained 20, 1 and 3 of 20 steps, and paid as much as the others.
Script: `leads/suspended_client_pays_in_full`.

**Causes.** A round costs in full however little of it is left. The client also took the suspension for the duration of a step, and so ended that round and the next early.

**Fix of the second cause.** A step that spans a suspension is left out of the estimate of the longest step. The client then trained 20, 6 and 20 steps.
The test is `test_suspension_is_not_taken_for_a_long_step`. The report had blamed the next round's deadline.

**The first cause stays open.** A discount by the share of the round that was left passed the script, but [showed whether a client had chats](r6-new-charge-depends-on-load.md), and was undone.
Three tests of `tests/client/test_speed_changes.py` are expected to fail.

## K28 stays open

A slow trainer without `measure_steps` pays for zeros. Such a trainer offers no step without chats, so the client cannot tell one that is always slow from one that is slow on a certain chat.
Any request, charge or skipped round that followed from the difference would show that chat. So the client must treat both like a fast trainer, or refuse all three.

I tried the refusal, as a load error in a private job without `round_seconds`. `examples/custom_trainer.py` then cannot take part in a job with the default settings, and
`test_the_custom_trainer_example_trains_in_a_private_job_without_measure_steps` fails. It would stop every fast trainer that follows the documentation, to protect slow ones, so it was not kept.
`test_slow_trainer_without_measure_steps_sends_no_zeros` is still expected to fail.
