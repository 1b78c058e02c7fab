# A growing file whose chats share their first exchange gets no held-out chat

**Found by** a model tester of clients. A file grew from 1 to 12 chats that all began with "Hi" and the same reply. All were trained, and no version had a held-out loss.

**Cause.** A chat with [any trained reply](new-held-out-chat-is-trained.md) is not held out, because its loss would be too low. The first chat had trained the shared reply.

**Fix.** If another chat of the file continues the same trained reply differently, a new chat's later replies are held out. Otherwise it may be an edit of a trained chat with the same later replies.
The first attempt required two new chats at once, and a tester showed that it missed a file that grows by one chat at a time. The second held out an edited copy beside its original, so the next reply must differ.

**Test.** `test_a_growing_file_whose_chats_share_their_first_exchange_gets_a_held_out_chat` fails without the fix, and `an_edited_copy_with_the_replies_of_a_trained_chat_is_not_held_out` with the second attempt.

**Cost.** Once an edit has replaced a trained chat with a shared opening, its next reply is unknown, and the edit can be held out. `an_edited_chat_with_a_shared_opening_is_not_held_out` is expected to fail.
