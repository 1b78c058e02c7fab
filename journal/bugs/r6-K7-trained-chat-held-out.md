# K7: a trained chat becomes held out (partly fixed, with K8 open)

**Found by** model testers. There is no script; `tests/training/test_held_out.py` shows each case.

**Cause.** If a held-out opening begins most of a client's chats, the second exchange decides. When the application changed its opening, and the new chats became the majority, all old chats were held out again. In the test 90 of them had been trained, and outnumbered the real held-out chats.

**Fix.** An opening with at least four continuations may have been common before. Without the majority, its chats that would then have been trained are neither trained nor evaluated. No chat is newly held out or newly trained, so an upgrade is safe, and the choice still needs no stored state.

The first fix excluded only from five continuations, while four suffice for training. A model tester had about 170 trained chats evaluated, and a worse model called better (`four_continuations_evaluate_trained_chats`, which now passes). One condition now decides both.
`test_no_reply_is_both_trained_and_held_out` had required four chats with one opening to be evaluated, which contradicts their training as a majority. That case now permits unused chats with a held-out opening, and a new case with three chats keeps the old assertion.

**Test.** `test_opening_that_stops_being_common_holds_out_no_trained_reply`, for the client and for `eval --held-out`, and `test_opening_with_four_continuations_holds_out_no_trained_reply`.

**Cost.** A frequent opening that never had the majority gives nine in ten fewer evaluated chats. They were not trained before either.

## What stays open

Trained chats become held out once deletions leave their opening at most three continuations and the client [restarts](r6-new-save-in-place-ends-round.md) (`test_deletions_hold_out_no_trained_reply` is expected to fail). So can a chat whose first exchange is rewritten. If all chats share a *trained* opening, none is held out (K8).

| Design | Why it fails |
|---|---|
| Split every common opening by the second exchange | 0.5.0 trained all of those chats. A wiped or upgraded client cannot tell them from new ones, so any chat that it holds out may be in the model |
| That only for new jobs, or for chats after a fixed date | A client of 0.5.0 serves the same job and trains them all, and may be upgraded during it. Excluding such clients needs a new job format |
| Hash the reply without the question | It moves nine tenths of the held-out side to chats that are already trained. Requiring both hashes leaves one chat in a hundred, and 0.5.0 has still trained most rewritten forms of those |
| Store the hashes of trained replies | 0.5.0 stored none for a private job, a wipe loses them, and `eval` cannot repeat the choice. [That design](../held-out-choice.md) caused five bugs |

These are arguments, and none of the four was built. A split that the job names, with the next job format, would end K8.
