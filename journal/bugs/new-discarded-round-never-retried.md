# A round that gave no update was never trained again

**Found by** a model tester of the core. In a job without noise or a spare client, one client's loss was NaN for 3 s, and the round stayed at 4 of 5 updates for good. A round without a step did the same.

**Cause.** A client repeated a discarded round only after a corruption. The leader keeps a member until it has a replacement.

**Fix.** The client tries again once the deadline under which it failed has passed, so only an extension gives it the time. Without a deadline it waits 10 s.
Three immediate attempts, as after a corruption, would all have fallen into the same 3 s.

**Test.** `round_without_an_update_is_trained_again_if_it_stays_open` in `tests/client/test_machine.py` fails on fae4206. The tester's script passes in both modes.

**Cost.** A client that always diverges trains an open round once per extension.
