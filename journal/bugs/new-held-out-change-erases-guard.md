# An absent chat file, or an edit of the held-out chat, erased the memorisation guard

**Found by** a model tester of the clients. After the file was absent for a second, SmolLM2-135M memorised 8 chats: their loss fell to 0.51 instead of 1.01, and the loss on unseen chats was 2.86 instead of 2.73.

**Cause.** The first losses are relative to the held-out example, so they were cleared whenever its chat changed. The memorised losses then became the first ones.

**Fix.** This bug and [the earlier](new-continuation-resets-guard.md) [ones](new-inflated-first-losses.md) now have one rule: a first loss is recorded only from healthy weights, and no change of the data erases it.
Another held-out example converts the losses, as another `max_length` already did. Without one, the last example's lowest loss is the divisor, or 1 if there never was one.
The choice of the held-out chat stays while that chat is absent and none replaces it.

**Tests.** All 14 cases of `test_change_of_the_held_out_chat_keeps_the_guard` fail on fae4206. The tester's script passes in one run each: the loss ends at 0.95, and at 1.01 with an edited held-out chat.

**Cost.** The conversion is an estimate. It is lenient if the model is worse at that time than at its best. No format changes.
