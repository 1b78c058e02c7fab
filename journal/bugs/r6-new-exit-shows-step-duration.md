# New: a client on a daemon thread kept its connections open at exit until its step ended

**Found by** a model tester, with `daemon_client_exit_shows_step_duration`. In a private job the last connection closed 12.5 s after the main thread's end, with the step.

**Cause.** The exit handler of `worker_thread.py` waits up to 30 s for a running call, and nothing had stopped the client.

**Fix.** `serve_client` registers an `atexit` handler, which runs earlier, and only wakes the client's event loop. The client stops and closes its connections. It then sleeps until the process ends, because its cleanup needs an executor and would print an error.
The sleep is limited to 60 s, so that an application's exit handler that joins the thread returns.

**Test.** `test_exit_closes_the_connections_of_a_daemon_client_during_its_step`. The script passes: 0.3 s, and 0.5 s with `--non-daemon`.

**Cost.** An exit handler that joins the client's thread without cancelling the client waits those 60 s.

## Regression: a forked child's exit wrote to a closed file descriptor

**Found by** a model tester, with `forked_child_exit_writes_to_closed_descriptor`. A child that had closed its descriptors aborted in `sys.exit`, or wrote 8 bytes to the file that reused the number of the loop's eventfd.

**Cause.** The child inherits the handler, which woke the parent's event loop. **Fix.** It returns if the process id differs from that at registration. The handler of `worker_thread.py` uses no descriptor.

**Test.** `tests/client/test_exit_handler.py`. The script passes. Its child still ends with SIGSEGV, which the tester traced to libuv's `uv__threadpool_cleanup` and also saw in 0.5.0.
