# New: a private load's duration depended on the number of chats in the job's periods

**Found by** a model tester, as a lead, with `load_time_shows_chats_of_period`. With 350,000 chats in one month, a load for that month took 127 to 148 ms longer than one for
another. The script failed in only one of two runs. A job that is cancelled before round 1 costs no budget.

**Cause.** `select_periods`, and `skip_future_chats` in a job without periods, selected the rows and their held-out chats during the load.

**Fix.** Both only store their argument. `ChatFile.index` selects on its next use, in a round or an evaluation. A pending selection also runs before the file is indexed again,
so that a job remembers the same frequent openings as before.

**Test.** `test_a_private_load_selects_no_chat` counts the selections, and `test_opening_stays_frequent_if_the_file_changes_before_the_first_round` checks the held-out choice.
The script passed in one run, which proves little, because it was unreliable. [One test changed](../changed-tests/deferred-chat-selection.md).

**Cost.** The first round makes the selection, and logs its warnings. A job that is replaced before its first use of the index records no frequent opening.

**Limit.** The load of a job without periods still selects if the file has just become unreadable, or has changed and has at most 4,096 bytes. The former index can be large then, once.
