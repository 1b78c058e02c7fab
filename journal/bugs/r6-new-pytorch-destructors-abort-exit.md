# New: a background client with PyTorch still aborted its application at the exit

**Found by** a model tester of the clients, with `pytorch_client_aborts_exit`: SIGABRT in 5 of 12 runs, each after a `SystemExit` inside a backward pass.

**Cause.** The interrupted pass leaves nodes in a thread-local queue. Their destructors run after `Thread.join` has returned, and take the interpreter lock during the finalisation.
The test of [the earlier fix](r6-new-background-client-aborts-exit.md) only multiplied matrices.

**Fix.** Once the interpreter exits, a `WorkerThread` whose call has ended blocks for ever, so no destructor runs.

**Test.** `test_exit_ends_a_call_but_runs_no_thread_local_destructor`. With `--all`, the script had status 0 in 16 of 16 runs, at least 3 of them interrupted in a backward pass.

**Cost.** None.
