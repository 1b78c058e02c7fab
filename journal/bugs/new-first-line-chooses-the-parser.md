# Valid records were skipped if the file began as JSON Lines

**Found by** a model tester of clients. `cat` of two files, the first without a final line break, puts two records on one line. `eval` refused that, and an indented record after a one-line one, and a client skipped them.

**Cause.** The first line alone decided between reading lines and splitting a sequence of records.

**Fix.** A file is split if any line that is not one object begins an intact record, or an array of them, which a second model tester found missing. A line that is only damaged does not count, since the usual interrupted append would then keep the file in memory.

A model tester then found that only the first of several such lines was examined, so an array after `[]` or after a cut record was still skipped. `an_array_is_read_after_a_line_without_a_record` shows that.

**Tests.** `json_lines_may_continue_as_another_sequence_of_records` in `tests/training/test_chats.py`: all eight cases fail without the fix. Two cases of `a_last_line_that_is_skipped_is_named` asserted
the skipping, and moved to `a_last_line_of_intact_records_is_read`. `json_lines_may_continue_as_an_array` also fails without its fix. The tester's script passes.

**Cost.** After a change of a file of 28 MB, its index takes 0.42 s of CPU instead of 0.22 s, in one run each on a busy machine.
