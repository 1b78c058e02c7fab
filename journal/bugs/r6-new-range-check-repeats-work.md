# New: a key holder generated a mask again after each timeout of a range check

**Found by** a model that read the code after range checks had timed out in an overloaded test run. That run's job had format 5, so this bug was not its cause. It has no script.

**Cause.** A regression of [the full range check](r6-D6-unsampled-values.md). The leader opens 16 envelopes at a time on threads, and cached them only afterwards, in the request's handler.
A timeout cancels the handler, but not the threads. So their results were lost, and the retry started 16 more beside them. An overloaded key holder did the more work the slower it was.

**Fix.** The opening is a task that outlives its request and caches its results. The round's next request waits for it.

**Test.** `test_requests_that_time_out_generate_each_mask_once`: three cancelled requests and a fourth generated two masks eight times, and now twice.

**Cost.** None in format or availability. The effect on CPU time was not measured alone.
