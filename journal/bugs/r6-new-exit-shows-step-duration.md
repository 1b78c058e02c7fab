# New: a client on a daemon thread kept its connections open at exit until its step ended

**Found by** a model tester, with `daemon_client_exit_shows_step_duration`. In a private job the last connection closed 12.5 s after the main thread's end, with the step.

**Cause.** The exit handler of `worker_thread.py` waits up to 30 s for a running call, and nothing had stopped the client.

**Fix.** `serve_client` registers an `atexit` handler, which runs earlier, and only wakes the client's event loop. The client stops and closes its connections. It then sleeps until the process ends, because its cleanup needs an executor and would print an error.
The sleep is limited to 60 s, so that an application's exit handler that joins the thread returns.

**Test.** `test_exit_closes_the_connections_of_a_daemon_client_during_its_step`. The script passes: 0.3 s, and 0.5 s with `--non-daemon`.

**Cost.** An exit handler that joins the client's thread without cancelling the client waits those 60 s.
