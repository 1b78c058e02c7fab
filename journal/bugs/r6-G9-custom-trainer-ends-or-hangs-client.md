# G9: a custom trainer's stale cancel event ended its client, and a hung call kept it from stopping

**Found by** a model tester of suspected losses.

| Script | Cause | Fix |
|---|---|---|
| `losses/stale_cancel_event_ends_client` | Every scheduled round's event was set afterwards, and only the next scheduled round replaced it | Every round has its own event. A new one follows the round, and precedes each load |
| `losses/hung_trainer_blocks_stop_after_job` | `close_threads` joined the thread without a timeout, and so does the interpreter's exit for a `ThreadPoolExecutor` | The trainer runs on daemon threads. Under a schedule the wait lasts at most as long as an unload |

An error of `set_cancel_event` before a load is ignored, because a trainer that follows release 0.5.0's documentation may store the event in an object that `load_model` creates.

**Tests.** `test_no_call_after_a_round_sees_its_cancel_event` in `tests/client/test_trainer_faults.py`, and `test_process_exits_after_a_private_job_although_its_trainer_hangs` in `test_shutdown.py`.

**Scripts.** Both pass.

**Cost.** `serve_client` can return while a call still runs. A later client with the same trainer [waits for it](r6-A1-abandoned-trainer-call.md) before a round counts. A job without a schedule still waits for its trainer without a limit.
