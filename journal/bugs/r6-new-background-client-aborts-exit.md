# new: an application with the client on a daemon thread ended with SIGABRT

**Found by** a model tester of the download fixes, with `background_client_aborts_exit`. Its main thread returned during a healthy PyTorch step. 0.5.0 exited with 0.

**Cause.** [The exit handler](r6-new-abort-at-exit.md) knew only stopped threads, and nothing had stopped this client.

**Fix.** The handler ends every running `WorkerThread`, and none starts a call afterwards.

**Test.** `test_process_exits_normally_while_a_running_client_has_pytorch_calls`. The script passes.

**Cost.** The exit waits up to 30 s for a running call. A call that is submitted after the handler never completes.
