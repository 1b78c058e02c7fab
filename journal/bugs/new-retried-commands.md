# A retried command undid a later one

**Found by** a model tester of the operator's tools. One `job resume` whose reply was lost, or whose first request was delayed, took effect again after a
confirmed `job pause`. `pause`, `drain` and `undrain` had the same flaw.

**Cause.** Those commands were idempotent only while no other command intervened.

**Fix.** The client sends a `command_id` with every attempt. The leader commits the outcome with the transition, also if nothing changes or it refuses with 409,
and answers a copy from the latest 4,096 outcomes. A precondition on the audit log's length would have missed a job that leaves the queue, which has no entry.

**Tests.** `tests/coordinator/test_commands.py`; all four fail on 4d3e2e4. The tester's script passes.

**Cost.** A command that changes nothing now writes a record. The state has a new log. A caller of the HTTP API without `command_id` has the old behaviour.
