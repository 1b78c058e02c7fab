# A cancelled client blocked its application's event loop

**Found by** a model reviewer of the client. After `serve_client` was cancelled, no other task ran until the trainer's step had ended.

**Cause.** The learner joined its threads in a synchronous `__exit__`.

**Fix.** `serve_client` first joins them from another thread. A second cancellation still blocks, because the store must stay locked while the trainer runs.

**Test.** `client/test_shutdown.py` fails on 5249fee.

**Cost.** A trainer's `interrupt_call` is called twice at the end.
