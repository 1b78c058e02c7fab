# new: saving the chat file in place ended a round's training

**Found by** a model tester, with `rewrite_in_place_ends_round`. Rounds counted 6 to 21 of 120 steps. Tests written for the fix also showed that a partial file reset draw counts, and held out trained chats.

**Cause.** A partial file was taken for a deletion. Its [scan](r6-new-rewritten-file-ends-round.md) was final for the round. Its index dropped the missing chats' `draw_count`, and could leave a common opening under four continuations.

**Fix.**

- Within a round, and in a plain job's count, a scan or refresh waits while the file has under 90% of its previous size and was modified in the last second, for at most 3 s. A further scan alone would not suffice: a round skips all chats of an empty file in milliseconds.
- A key that the last scan lacks causes another scan if the file has changed. After three consecutive failures it does not, so deleted chats do not cost one each.
- Absent segments keep their counts, up to as many as the file has ever had at once.
- An opening that had four continuations stays frequent while the process runs, so its trained chats are unused, and not evaluated. Each selection of periods has its own set, because a job must not depend on chats that it does not pay for.

The last two do not depend on the wait. The memorisation guard never dropped a count.

**Privacy.** The load of a private job never waits. Its count [showed a save](r6-new-private-count-shows-save.md) at first. A wait in a round is a slow trainer call, which the schedule hides, and the round's cancel event ends it.

**Tests.** `tests/training/test_saved_chat_files.py`. The script passes, with 120 steps in every round.
With 25 openings and no wipe, `test_no_reply_is_both_trained_and_held_out` got its only held-out chats by deleting continuations of a frequent opening, which no longer holds out any. It now begins with one more file, which has three continuations per opening. Its assertions are unchanged.

**Cost.** Deleting over a tenth of the file delays a round once, by up to 1 s, or 3 s if the file keeps changing. In a private job that uses up training time, and can make a short round's update zeros.
After deletions, a running client can evaluate fewer chats than `eval --held-out`.

## What stays open

A writer that pauses for over 1 s, or needs over 3 s, still shortens that round (`test_round_draws_every_chat_after_a_save_that_exceeds_the_timeout`, expected to fail). A client that *starts* on a partial file cannot tell it from one after deletions until it has read the whole file, which is [K7's open case](r6-K7-trained-chat-held-out.md).
