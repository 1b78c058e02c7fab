# A held-out chat that returned had been trained

**Found by** a model reviewer, as a lead, and confirmed by a test. The held-out chat gained an exchange in a file of three chats, so it was trained. When its earlier record returned, the client
reported that trained reply's loss as the job's held-out loss.

**Cause.** The [check for trained replies](new-held-out-chat-is-trained.md) skipped the earlier choice. A chat's replies were also recorded only at its first draw, without the held-out ones,
so a continuation that was drawn again after the held-out chat had gone left no record of them.

**Fix.** Every candidate is checked. A chat's replies are recorded again after each load and each change of the held-out example.

**Test.** Both cases of `returning_held_out_chat_is_not_held_out` in `tests/training/test_dataset.py` fail without the fix.

**Not changed.** The hashes of replies are never pruned, because a deleted chat can return. 30,000 replies take 0.6 MB, and 7 ms to encode for each round's save; a million take 20 MB and 0.28 s.

**Cost.** Each drawn chat is parsed once more per load, within the fixed schedule. No format changes.
