# new: a task kept running if its cancellation coincided with a request's timeout

**Found by** a search for intermittent tests. After a clock jump, two cancelled aggregators of a test never stopped, and kept their connections to the coordinator.

**Cause.** aiohttp 3.14 enters the timer of `ClientTimeout.total` twice while it awaits a response's header. Each exit calls `Task.uncancel`, so the second one removes the caller's cancellation and raises `TimeoutError`.
A retry loop, such as an aggregator's registration, handles that error and continues, and whoever awaits the task hangs. After a pause of the process, all overdue timers fire in one iteration of the event loop, which makes the coincidence likely.
That this caused the observed hang is inferred: the process was not inspected further.

**Fix.** `HttpClient.request` applies `total` with `asyncio.timeout`, and passes only the other limits to aiohttp.

**Test.** `transport/test_cancellation.py`. There is no script.

**Cost.** None. A `total` of more than 5 s is no longer rounded up to a whole second.
