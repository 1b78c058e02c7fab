# new: a `refresh_token` hook that returned an awaitable never renewed the token

**Found by** a model tester, with `awaitable_token_hook_never_renews`. With `lambda: fetch_profile(name)`, every call logged an `AttributeError`, and the client stayed out of all jobs.

**Cause.** Only the result of a coroutine function was awaited. Any other callable ran on a thread, and its coroutine was taken for a profile.

**Fix.** An awaitable result is awaited on the event loop. The client's other hooks have synchronous types.

**Test.** `test_hook_that_returns_an_awaitable_renews_the_token` in `tests/client/test_access.py`, for a lambda and for an object with `async def __call__`. The script passes.

**Cost.** None.
