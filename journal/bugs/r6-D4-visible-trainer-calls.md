# D4: a client showed the time or the failure of a call that depends on its chats

**Found by** a model tester of the clients, and the last two rows while fixing those.

| How it showed | Cause | Fix |
|---|---|---|
| `clients/trainer_call_delays_connection_close`: the last connection closed 19 s late | `serve_client` waited for the trainer inside the HTTP client's context | It waits outside |
| `clients/failed_read_block_ends_private_client`: a `MemoryError` ended the client | The check after a round ran outside the code that hides errors. On the trainer's thread an error left the block unchecked | An error fails the whole check, on either thread. A private job then sends zeros on time |
| The seeded test: the next job's requests came up to 1.1 s late, or the client exited | A client that lacks the descriptor opens the job twice, and the second `unload_model` ran without a schedule | No second unload follows a schedule |
| By reading: `interrupt_call` could block or raise | It ran on the event loop | It runs on a thread, within the time of the unload |

**Tests.** `tests/client/test_shutdown.py`, `test_trainer_faults.py`, and `test_random_trainer_faults.py`, which compares every request and its time over five private jobs with and without faults.
It injects none between a load and its first round, because the time of `load_model` is a [documented channel](../../docs/privacy.md#what-lies-outside-epsilon).

**Scripts.** Both pass.

**Cost.** A failed check can cost two updates, because the next round has used its provisional block.
