# new: continuing an unfinished chat held out trained chats (fixed, except for chats that 0.5.0 trained)

**Found by** a model tester, with `continued_chat_holds_out_trained_chats`. `eval --held-out` stated a gain of 5.18 nats on trained chats.

**Cause.** A chat without a second exchange counted as a fourth continuation of its opening, which permitted training. When it gained one of the other three, the count fell to three, and all chats of the opening were held out.

**Fix.** Only real second exchanges permit training, and their number cannot fall when a chat grows. The unfinished chat still counts for the exclusion from evaluation, so an upgrade alone holds out no trained chat.

**Test.** `test_continuing_an_unfinished_chat_holds_out_no_trained_reply` in `tests/training/test_held_out.py`.
The script still exits with 1, because it assumes that the job trained the 60 chats. The job no longer does, so their evaluation is correct: the stated gain falls to 0.13 nats.

**Cost.** An opening with exactly three continuations is no longer trained beside an unfinished chat. It was not trained without one either.

## What stays open

If 0.5.0 trained such an opening, and the unfinished chat then gains a known continuation, its chats are evaluated. The file then equals one whose opening was never trained, which is [K7's open case](r6-K7-trained-chat-held-out.md) and its expected failure, `test_deletions_hold_out_no_trained_reply`.
Excluding every opening with three continuations would end this, but `test_no_reply_is_both_trained_and_held_out` requires their evaluation. That was not built.
