# New: two threads that indexed a chat file duplicated its rows

**Found by** a model reviewer, by reading. It is a regression of [indexing only appended lines](r6-new-private-round-indexes-file.md), and was not reproduced on real processes.

**Cause.** `_build_index` read the indexed prefix before it opened the file, and the rows afterwards. An abandoned call of the trainer can run beside a later one. If that
finished in between, the appended lines were added to rows that already had them, and every later append kept the duplicates.

**Fix.** The prefix and its rows are one attribute, which is read once.

**Test.** `test_concurrent_refresh_duplicates_no_row` in `tests/training/test_appended_chats.py`.

**Cost.** No format or protocol changed. It was not timed, and the race was reproduced only in that test, not on separate processes.
