# A2: a correction that failed, came too early or read a changed base passed every check

**Found by** a model tester of the clients, and one of recorded histories. A client trained up to a pass on a block of no version, and its updates counted.

| Script | Cause | Fix |
|---|---|---|
| `clients/failed_write_block_is_ignored` | A private job hid the write's `OSError`, and the block kept its old fingerprint | A write removes the fingerprint first. Only a matching SHA-256 gives a revision a new one |
| `history/queued_write_overtakes_round` | A leftover queued call applied a later revision before a waiting round | Each call has its own revision. The round's plan names the base's digests, and the round has a result only on those |
| `clients/changed_base_enters_provisional_block` | The write read the base unverified, and the fingerprint was taken from the result | The expected fingerprint is computed from the verified tensors and the new values, and compared after the write |

The rule is now positive, in `TrainerBlocks.has_base`. A provisional block counts only in the next round, and only if the check of its own round has passed.
A store that is found corrupt during a round therefore need not taint it: the round's check compares the tensors with fingerprints that no unverified read has produced.

After any exception the client compares all blocks, writes the changed ones again from the store, and loads the model if that fails. An earlier step, and so a chat, can cause such an exception,
which is why it starts no resync. A wrong checksum still does.

**Tests.** `tests/client/test_trainer_faults.py` and `test_random_trainer_faults.py`. Three existing tests changed with their mechanisms:

- `test_failed_correction_starts_a_resync` required the resync that showed a `MemoryError` to the operator. It now requires none, and the final model's checksums.
- `test_block_check.py` called `reset_block`. It calls the repair, and requires its `IntegrityError` as well as the check's result.
- `test_no_round_starts_after_a_failed_restore` expects another message.

**Scripts.** All three pass. Whether this was the promise check's unexplained finding with seed 102 is not shown.

**Cost.** The provisional block takes two more fingerprints and a copy of each tensor, on the compute path. That was not timed. With `round_seconds` and no noise, a write that fails again after a load now ends the client,
like any other exception there, and no longer repeats a resync.
