# new: after each change of the chat file, duplicate records displaced all other chats

**Found by** a model tester, with `saved_file_trains_only_duplicates`. A greeting that was 17% of the records got 85% of the draws, and every other chat was drawn once.

**Cause.** Identical records had one segment key, and `np.intersect1d` returns only the first row of a key. Every refresh set the other copies' `draw_count` to 0, which made them the least used examples.

**Fix.** A segment's key includes the record's occurrence number, so it is unique.

**Test.** `test_each_duplicate_record_keeps_its_draw_count` in `tests/training/test_saved_chat_files.py`. The script passes, with 19% of the draws.

**Cost.** One more sort per refresh. Copies no longer share a cache entry, so each is tokenised like a distinct chat.
