# new: a change of the chat file ended a round at the memorisation guard's evaluation

**Found by** a model tester, with `appended_chat_ends_round`. While lines were appended, rounds fell from 40 steps to 2.

**Cause.** The guard draws its held-out sample during a step. The draw refreshed the chats, which discards the round's iterator.

**Fix.** That draw uses the index from the round's start. A deleted chat is still skipped, because each read verifies its line. A private job has no guard, so none of its times or requests changes.

**Test.** `test_append_during_a_round_does_not_end_it_at_the_guards_evaluation` in `tests/training/test_memorisation.py` had 1 step instead of 7. The script passes.

**Cost.** None. A rewrite that moves the chats needed [another fix](r6-new-rewritten-file-ends-round.md).
