# New: `"lossMask": false` on a user's message dropped the chat

**Found by** a model tester of the fix for F6: `false_flag_on_question_drops_chat`. `eval` found no reply; 0.5.0 used it.

**Cause.** An unread false target flag counted as lost input for any role. Only the parts of a question were exempt.

**Fix.** `Fields.can_be_target` is false for a message that is not the assistant's, and its parts inherit it. That replaces the exemption of parts.

**Test.** `test_false_target_flag_in_another_spelling_skips_only_a_reply`. **Script.** It passes unchanged.

**Cost.** The warning about ignored fields also names a false field on a question's part, as in 0.5.0.
