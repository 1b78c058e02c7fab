# B5: a suspended client paid for two whole updates of a few steps

**Found by** a model tester of earlier leads, and known as K29. A client that was suspended for 72% of round 2 trained 20, 1 and 3 of 20 steps, and paid as much as the others.
Script: `leads/suspended_client_pays_in_full`.

**Causes.** A round was free above four fifths of suspended time, and cost in full below. The client also took the suspension for the duration of a step, and so ended that round and the next early.

**Fix.** A round's `cost_share` scales its squared norm. It is the share of the steps that a suspension has left, also in the next round, divided by a slowdown that the probe has measured.
It follows from the round's clock alone. Processor time, which depends on the chats, still decides whether a delay is a suspension, but no longer enters its length.
A step that spans a suspension is left out of the estimate of the longest step.

**A wrong guess.** The report blamed the next round's deadline. With only the share, the script passed although the client still trained 20, 1 and 3 steps. Scaling every short round was rejected:
the plan's `mean_norm` expects slow devices to send whole norms.

**Tests.** `tests/client/test_lost_time.py`. `test_public_times.py` now also compares the share.

**Script.** It passes: 20, 6 and 20 steps, at 84% of another client's cost.

**What remains.** The statistics cost in full, and so does a slowdown until a probe has measured it.

**Cost.** Such an update moves the model less. The format is unchanged: the key holders already charged the stated `norm_factor`.

## K28 stays open

A slow trainer without `measure_steps` pays for zeros. Such a trainer offers no step without chats, so the client cannot tell one that is always slow from one that is slow on a certain chat.
Any request, charge or skipped round that followed from the difference would show that chat. So the client must treat both like a fast trainer, or refuse all three.

I tried the refusal, as a load error in a private job without `round_seconds`. `examples/custom_trainer.py` then cannot take part in a job with the default settings, and
`test_the_custom_trainer_example_trains_in_a_private_job_without_measure_steps` fails. It would stop every fast trainer that follows the documentation, to protect slow ones, so it was not kept.
`test_slow_trainer_without_measure_steps_sends_no_zeros` is still expected to fail.
