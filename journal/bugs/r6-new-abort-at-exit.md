# new: a client that stopped during a PyTorch call ended with SIGABRT

**Found by** a model tester of the client's fixes, with `slow_pytorch_call_aborts_exit` and `busy_device_aborts_shipped_client`.

**Cause.** [The trainer runs on a daemon thread](r6-G9-custom-trainer-ends-or-hangs-client.md). If that returns from native code during the interpreter's finalisation, CPython calls `pthread_exit`, and the unwinding of C++ frames aborts the process.

**Fix.** An `atexit` handler raises `SystemExit` in each abandoned call, and waits up to 30 s for its thread. That also covers an application that embeds the client.
`os._exit` was rejected: a library knows neither the application's exit status nor its other handlers.

**Test.** `test_process_exits_normally_during_an_abandoned_pytorch_call`. The first script passes. The second was not rerun, because its abort depends on timing.

**Cost.** A process whose trainer is blocked for good exits 30 s later. A single native call that outlasts those 30 s, and returns during the finalisation, can still abort it.
