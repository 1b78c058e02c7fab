# Key holders that had lost releases continued the job

**Found by** a model tester of the core. With one wiped and one rolled-back disk, the job finished, and the key holders had recorded a cost of 1.71 where
the clients had spent 2.35.

**Cause.** Any round above the last released one could be released next.

**Fix.** Only the next round can. The leader's regular request also returns that round, and pauses the job with `key_lost` if it is below the latest version.
With [noise from the record](B1-repeated-noise.md), a gap would also have lost the draws that the next pass cancels.

**Tests.** `release_that_skips_a_round_is_refused` in `tests/key_holder/test_release.py` fails without the fix, and `tests/coordinator/test_masked_rounds.py` checks the pause.
A test of budgets that skipped a round now releases it without the clients in question. The script passes.

**Cost.** That request now confirms the key holders' leadership. The lost costs stay lost, except in the clients' own ledgers.
