# A client that returned without its directory paused a healthy job

**Found by** a model tester of [the comparison by reporters](new-unidentified-reporters.md), which caused it. One of three clients was absent for six rounds, and returned without its directory
and with another held-out chat. No chat's loss changed, but the job paused on a rise from 1.160 to 2.017.

**Cause.** The self-pause took an equal `reporter_digest` for equal examples. Only the client's `training.json` ensures that.

**Fix.** Two losses of one digest are compared with the plain margin only if none of its clients missed a round between them. Clients and messages are unchanged.

**Measured** by direct calls on the synthetic losses of that comparison, with new seeds: 200 jobs of 40 rounds per cell, 50 each with 4 and 10 clients, plain and masked.

| Jobs that pause, on 90f134a, on d4a0a3e and now | Constant loss | It rises by 50% at one of versions 4 to 23 |
|---|---|---|
| One returns after six rounds with another example | 0, 9, 0 | 135, 197, 157 |
| That example's loss is also three times as high | 0, 48, 0 | 152, 200, 165 |
| In addition, each misses 15% of the rounds | 3, 45, 2 | 110, 197, 109 |
| One is absent in three rounds of six | 0, 0, 0 | 26, 200, 189 |
| Each misses 15% of the rounds | 1, 0, 0 | 94, 195, 92 |

**Failed attempt.** Tolerating single missed rounds raised the last cell only to 100, and would trust a client that is reinstalled within one round.

**Limits,** each an expected failure.

- A client that loses its history and misses at most one round is no change of the cohort, so its new example can still pause the job, as on 90f134a. It cannot tell that loss from a late start.
  A fix needs an identifier of its history in the check-in, and was not attempted.
- An early rise that coincides with a member's first absence needs the wider margin again.
- The dashboard shows the new example's loss as a trend, as on 90f134a.

**Tests.** The eight cases of `returns_with_another_example` with an absence fail without the fix, in `tests/coordinator/test_held_out_reporters.py`. The tester's job with real clients now continues.

**Cost.** If all members miss rounds at random, the comparison by reporters no longer finds more rises than 90f134a: see the last row.
