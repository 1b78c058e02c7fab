# New: a changed file without replies costs a private round

Open.

**Found** as a cost of [the fix for saves in place](r6-new-private-count-shows-save.md). The test shows it; it has not been run on real processes.

**Cause.** `ReplyCounter.estimate_count` assumes a reply if the file changed within 3 s before the load, or is a changed one of over 4 KiB. The client then pays for an update of zeros, and withdraws only after the count that follows that round.

**Why it stays.** During a save in place, a file with replies has the same bytes and timestamps as one that was just emptied. The first client must behave as if its file were unchanged, and pay for the round. The second cannot know that it differs until 3 s have passed, or until it has read a file of any size. These were rejected without an implementation:

- A wait until it knows shows the save, or the file's size.
- A fixed wait in every load only moves the 3 s to the end of that wait.
- Dropping the update if the count after the round is 0 makes a charge depend on whether the count ends before the collection, and so on the file's size and the time of its save.

**Test.** `test_changed_file_without_replies_costs_no_round` in `tests/client/test_indexing_before_round.py` is expected to fail for both conditions, and passes for a small file that changed earlier.
