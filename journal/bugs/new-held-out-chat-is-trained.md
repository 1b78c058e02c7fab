# The held-out chat was trained, and a restart reset the memorisation guard

**Found by** model testers of the client. With a copy of the fourth chat, or after the oldest chat was deleted between two jobs, the held-out loss was that of a trained chat.
The guard's reset was found by reading, and a test confirmed it: after a reload, a memorised example got the full step again.

**Cause.** Only one row with the held-out key was excluded. The choice went by position, and like the guard it lived only as long as the loaded model.

**Fix.** No example is drawn that equals the held-out one after tokenisation. `TrainingHistory` keeps the choice, the chats that were ever drawn, and the job's guard. `fedlap client` stores it in `training.json` after
each round. Only a chat that was never drawn is held out, and none is if nothing else is usable. Choosing by the lowest key was rejected, because a new chat would displace the choice.

**Left.** The history of an upgraded client starts empty.

**Tests.** The last three of `tests/training/test_dataset.py`, and `held_out_chat_and_memorisation_guard_survive_a_reload_and_a_restart` in `test_trainer.py`. They fail without the fix. The original script passes with `--rotate`.
Without it, its only usable chat is the duplicated one, so there is now no held-out loss, on which the script raises. A copy that accepts a missing loss passes.

**Cost.** One small synced file a round, with hashes and losses but no text.

**The first fix missed continued chats,** as a model tester of it showed: in a log with one record per request, a later record holds the held-out reply and one more, and is another example.
`Example.exclude_replies` now removes each whole reply that the held-out example has after the same tokens. Removing single shared tokens would have cut the first words off other replies
to the same prompt. `the_held_out_reply_is_not_drawn_from_a_record_that_continues_its_chat` fails without it.
A continuation beyond `max_length` has windows that start elsewhere, so the shared replies are also found by their messages. `continues_a_long_chat` fails without that.

**The reverse case,** from another model tester: after the held-out chat was deleted, a trained chat that had gained one exchange followed it, and `job status` reported a held-out loss of 1.58 instead of 2.97.
Both the record's hash and the example's had changed. The history now also holds a hash of each drawn reply with the messages before it, and a chat that has such a reply is not chosen.
A greeting before the first user message has none, because every chat may share it. `an_edited_record_of_a_drawn_chat_is_not_held_out` fails on fae4206, and the tester's script passes.
This adds an optional field to `training.json`, of about 21 bytes per reply, and parses each chat once more at its first draw. A client whose chats all start with one trained exchange has no held-out chat.
