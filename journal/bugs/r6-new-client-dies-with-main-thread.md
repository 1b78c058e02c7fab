# New: a client on a non-daemon thread died when the main thread ended

**Found by** a model tester, with `client_thread_dies_with_main_thread`. The client raised "cannot schedule new futures after shutdown", and the process exited with 0.

**Cause.** Python shuts down every `ThreadPoolExecutor` before it joins the non-daemon threads. The store, the shipped trainer and `asyncio.to_thread` use them.

**Fix.** On such a thread, `serve_client` registers an exit hook that runs before the executors' hook, and waits until the client has ended.
A client that starts after the main thread has ended raises an error that says to join its thread. So does one whose `Thread.start()` is the program's last statement, if it loses that race.

**Rejected.** Executors of the library's own would also start late. But a custom trainer's executor would still fail, and in a private job the client would then pay for zeros instead of ending.
`Thread.join` as the hook would never return for an executor's worker.

**Tests.** The four tests at the end of `tests/client/test_shutdown.py`. The script passes.

**Cost.** `threading._register_atexit` is private, and exists since Python 3.9. No public hook runs that early. The process now stays until such a client ends, as for any non-daemon thread.
