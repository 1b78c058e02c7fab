# New: a save in place made a private job's client report that it has no examples

**Found by** a model tester, with `private_client_reports_save_in_place`. An unchanged file caused 7 withdrawals in 50 s, and rounds without an upload or a charge.

**Cause.** The count of the load, and that after a round without a step, took a truncated file for an empty one. While the count was 0, each check-in also awaited the trainer's thread, outside the schedule.

**Fix.** `ReplyCounter` lowers the count to 0 only if the file has been unchanged for 3 s, or has shown no reply during 3 s of polling. For a missing file, the directory's change time counts.

- The polling follows a round without a step, so the schedule hides it. `interrupt_call` ends it.
- The load never waits, and keeps the previous count instead. It no longer indexes a changed file of over 4 KiB, because that time showed the save and the file's size. It assumes a reply, and the first round reads the file.
- While the count is 0, a check-in waits a fixed 50 ms for the next one. A later result serves the next check-in, and an error is only logged.

**Rejected.** Keeping the count while `detect_save` is true: a round's cancellation resets the size that it expects, and it ignores a deleted file. The change time alone would never withdraw a client whose empty file is saved every second.

**Tests.** `tests/training/test_private_chat_count.py` and `tests/client/test_scheduled_count.py`. The script passes, also with `--load`.

**Cost.** After the last reply is deleted, the client withdraws up to 3 s later, and pays for the rounds of that time. A changed file without a reply [costs at least one round](r6-new-private-round-without-replies.md), and indexing [can use up the first round](r6-new-private-round-indexes-file.md).
A save that leaves no complete reply for over 3 s is still a deletion.

## Frequent openings were forgotten on the next day

The same tester saw in the code that a private job without periods keyed them by its first skipped day. After deletions, a running client held out trained chats from the next UTC day on.
A day's set now includes those of earlier days, whose chats the job also pays for. `test_opening_stays_frequent_on_later_days_of_a_private_job` shows it.
