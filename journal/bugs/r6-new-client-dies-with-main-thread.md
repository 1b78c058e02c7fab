# New: a client on a non-daemon thread died when the main thread ended

**Open.** **Found by** a model tester, with `client_thread_dies_with_main_thread`, which still fails. The client raises "cannot schedule new futures after shutdown", and the process exits with 0.

**Cause.** Python shuts down every `ThreadPoolExecutor` before it joins the non-daemon threads. The store, the shipped trainer and `asyncio.to_thread` use them.

**Failed attempt.** `serve_client` registered a hook with the private `threading._register_atexit`, which ran before the executors' hook and waited until the client had ended.
Those hooks run before the main thread is marked as ended. So an application that cancels its client once `main_thread().is_alive()` is false never exited, and Ctrl-C during `join()` no longer ended the process.
A model tester found that with `client_thread_blocks_process_exit`. The hook is removed, and that script passes, also with `--interrupt`. No public hook runs that early.

**Rejected.** With executors of the library's own, a custom trainer's executor would still fail, and in a private job the client would then pay for zeros instead of ending.

**Workaround.** The main thread joins the client's thread.

**Tests.** In `tests/client/test_shutdown.py`, `test_client_on_a_non_daemon_thread_outlives_the_main_thread` is a strict xfail, and `test_client_thread_observes_the_end_of_the_main_thread` covers the regression.
The two tests of the hook itself, its error at a late start and its behaviour in a forked child, were deleted with it.
