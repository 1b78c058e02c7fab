# New: a save in place made a private job's client report that it has no examples

**Found by** a model tester, with `private_client_reports_save_in_place`. An unchanged file caused 7 withdrawals in 50 s, and rounds without an upload or a charge.

**Cause.** The count of the load, and that after a round without a step, took a truncated file for an empty one. While the count was 0, each check-in also awaited the trainer's thread, outside the schedule.

**Fix.** `ReplyCounter` lowers the count to 0 only if the file has been unchanged for 3 s, or has shown no reply during 3 s of polling. For a missing file, the directory's change time counts.

- The polling follows a round without a step, so the schedule hides it. `interrupt_call` ends it.
- The load never waits, and keeps the previous count instead. It no longer indexes a changed file of over 4 KiB, because that time showed the save and the file's size. It assumes a reply, and the first round reads the file.
- While the count is 0, a check-in waits a fixed 50 ms for the next one. A later result serves the next check-in, and an error is only logged.

**Rejected.** Keeping the count while `detect_save` is true: a round's cancellation resets the size that it expects, and it ignores a deleted file. The change time alone would never withdraw a client whose empty file is saved every second.

**Tests.** `tests/training/test_private_chat_count.py` and `tests/client/test_scheduled_count.py`. The script passes, also with `--load`.

**Cost.** After the last reply is deleted, the client withdraws up to 3 s later, and pays for the rounds of that time. It pays for at least one round if a file without a reply changed within 3 s before the load, or is a changed one of over 4 KiB.
A save that leaves no complete reply for over 3 s is still a deletion.

## Frequent openings were forgotten on the next day

The same tester saw in the code that a private job without periods keyed them by its first skipped day. After deletions, a running client held out trained chats from the next UTC day on.
A day's set now includes those of earlier days, whose chats the job also pays for. `test_opening_stays_frequent_on_later_days_of_a_private_job` shows it.

## Open regression: indexing a changed file can use up the first round

**Found by** a model tester, with `changed_chat_file_empties_private_evaluation`. After one chat was appended to 350,000, both clients paid for a private evaluation without a result. With 200,000 they had one. The script still fails.

**Cause.** The first round now rebuilds the index, and an evaluation's only round can be as short as 3 s. A training job's first round has the same delay. The warning names `measure_steps`, and not this cause.

**Failed attempt.** The learner queued `count_examples` on the trainer's thread after the load, without awaiting it. The round began about 1 s later and waited behind that call, so both clients still had no result.

**Trade-off.** A round is safe only if the client waits for the index, and each way to wait has a cost. These were not tried:

- A wait in the load, or before the check-in, shows the save and the file's size to the operator. That was the bug above.
- A fixed wait must cover the largest file on the slowest device, and delays every private job.
- Skipping the round without a charge also shows the save.
- Indexing while the client is idle misses a save shortly before the job, and needs a new call of the trainer.

An empty update shows nothing, so the regression stays as a known issue. The constructor of `ChatTrainer` indexes the file, so a restart after the save avoids it.

**Test.** The expected failure in `tests/client/test_indexing_before_round.py`, whose trainer models the indexing as 20 s of virtual time.
