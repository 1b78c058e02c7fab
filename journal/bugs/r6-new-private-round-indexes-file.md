# New: indexing a changed chat file used up a private round

Fixed for appends. Open for rewrites and for many new chats.

**Found by** a model tester, with `changed_chat_file_empties_private_evaluation`. After one chat was appended to 350,000, both clients paid for a private evaluation without a result. With 200,000 they had one.

**Cause.** Since [the load no longer indexes](r6-new-private-count-shows-save.md), the first round does, and an evaluation's only round can be as short as 3 s. Any change made it decode and hash every line again. The warning names `measure_steps`, and not this cause.

**Fix.** `ChatFile` keeps the size, line count and CRC-32 of the content that it has indexed. If the file still begins with it, only the rest is decoded. The index equals that of a complete pass, so the next round still sees every addition and deletion. The load, the schedule and the charge are unchanged.

| Refresh before a round, in seconds, one run each | 350,000 chats, 57 MB | 100,000 chats, 211 MB |
|---|---|---|
| Unchanged file | 0.36 | 0.04 |
| One chat appended, before and after the fix | 3.84, 0.46 | 1.65, 0.15 |
| First chat deleted, before and after the fix | 3.68, 3.98 | 1.49, 1.67 |

**Tests.** `tests/training/test_appended_chats.py`. The script was written again, with a mode for each change. After an append, 2 of 2 clients had no result before the fix, and 0 of 2 with it.

**Cost.** A complete pass takes about a tenth longer, for the checksum. If a rewrite keeps the CRC-32 by chance, its new chats are missed. Its deleted chats are still skipped, because each read verifies its line.

## What stays open

After the first of 350,000 chats is deleted, the script still fails. Other rewrites need a complete pass too, as does any change of a file that is converted in memory, had an invalid line, or lacked the last line break. A new chat takes over 0.1 ms to parse, so 30,000 fill 3 s.

A round's time is fixed before the file is read, a save can directly precede it, and reading takes time in proportion to the file. So for some size the round has no result, or uses an outdated index. The alternatives were:

- **The last complete index, while a new one is built.** Only its reads were measured. For a JSON array, `read_line` returned a deleted chat, because it verifies the copy in memory. For JSON Lines it skips deleted chats, but a deletion moves the offsets, and their scan took 0.63 s for 350,000 chats. An evaluation would also silently omit all chats since an index of any age, and have none of a new period. The manual promises that the next round sees a change.
- **Queueing `count_examples` after the load.** This attempt failed: the round began about 1 s later and waited behind that call, so both clients still had no result.
- **A wait in the load, or before the check-in,** shows the save and the file's size to the operator. So does skipping the round without a charge.
- **A fixed wait** must cover the largest file on the slowest device, and delays every private job.
- **Indexing while the client is idle** misses a save shortly before the job, and needs a new call of the trainer.

An empty update shows nothing, so this stays a known issue. The constructor of `ChatTrainer` indexes the file, so a restart after the save avoids it.

**Test.** `test_first_round_has_a_result_after_a_change_of_the_chat_file` in `tests/client/test_indexing_before_round.py` is expected to fail. Its trainer models the indexing as 20 s of virtual time.
