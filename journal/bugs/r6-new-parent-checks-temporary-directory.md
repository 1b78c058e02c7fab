# New: the check before the tokenizer's start tested the wrong directory

**Found by** a model tester of [the fix for a full temporary directory](r6-new-full-temporary-directory.md). The first two are regressions of that fix.

| Script | Before | With this fix, one run each |
|---|---|---|
| `full_tmp_empties_private_updates_despite_var_tmp` | 0 steps in each round, at the full cost | 19 steps in each round |
| `private_chat_selects_temporary_directory` | One chat that needed Jinja made the client withdraw from a later job, which the operator sees | No withdrawal |
| `nearly_full_disk_drops_private_chats` | With one free block, no step until the next load | Steps once there is space |

**Cause.** The client's process wrote one byte to `tempfile.gettempdir()` before each start of the tokenizer's process. That call caches its result, so a chat changed the state of
later loads. The child chooses its own directory, and needs more than one byte.

**Fix.** The check is gone. Each new process first answers an empty request, and an exit before that raises `EncoderStartError`, which skips the chat for that round only.
After one failed start there is no other until the next round or evaluation: a start for each would leave no time for plain chats.
The skipping ends at the step's deadline.

A second model tester found that a skipped chat stayed the least used, so its failed start opened every round, and emptied most rounds of 1 s (`failed_start_empties_plain_updates`). A skip now counts as a draw.

**Open.** That script still fails, with steps in 6 of its last 8 rounds instead of 2, because each pass over the chats waits for one start. `test_a_repeated_failed_start_leaves_a_short_step_its_plain_chat` is an expected failure.
A backoff was not tried: a client whose chats all need Jinja would then pay for empty rounds after the disk has space again.

**Test.** Five tests in `tests/training/test_full_temporary_directory.py`. The scripts of the earlier fix still pass.

**Cost.** While the process cannot start, each round and evaluation with a chat that needs it spends the time of one start, within its fixed schedule.
