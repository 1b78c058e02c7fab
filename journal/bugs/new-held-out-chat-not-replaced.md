# In a newest-first file, no chat followed a deleted held-out chat

**Found by** a model tester of clients. Later jobs had no held-out loss.

**Cause.** Only the fourth and later chats were candidates, and a prepended chat is trained before it reaches that index.

**Fix.** If none of those is eligible, a client that has trained and has four chats takes an untrained one of the first three.

**Test.** `prepended_chat_is_held_out` in `tests/training/test_held_out_changes.py`.

**Cost.** That chat is not trained.
