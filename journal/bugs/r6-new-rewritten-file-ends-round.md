# new: the deletion of one chat ended a round's training on all later chats of the file

**Found by** a model tester, with `rewritten_chat_file_ends_round`. Clients that kept their latest 400 chats trained 8 to 20 of 120 steps.

**Cause.** `ChatFile.read_line` looked for a record only at its indexed offset, so every moved record counted as deleted until the next round.

**Fix.** After a mismatch, it hashes the lines of the open file and looks records up by key. The round's selection is unchanged, and a deleted chat is still skipped. A key that the last scan lacks causes no further scan of an unchanged file, so deleted chats do not cost one each.

**Tests.** `test_deletions_during_a_round_keep_the_chats_at_other_offsets` and `test_deleted_chats_cause_at_most_one_scan_of_the_file` in `tests/training/test_dataset.py`. The script passes.

**Cost.** One pass over the file per rewrite, without parsing, and 16 bytes per line until the next round. A private job takes the result at a public time, so a scan can only use up training time, or make the update zeros if it is very slow.
A scan during a rewrite in place saw a partial file, which needed [another fix](r6-new-save-in-place-ends-round.md).
