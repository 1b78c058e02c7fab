# A retried command undid a later one

**Found by** a model tester of the operator's tools. One `job resume` whose reply was lost, or whose first request was delayed, took effect again after a
confirmed `job pause`. `pause`, `drain` and `undrain` had the same flaw.

**Cause.** Those commands were idempotent only while no other command intervened.

**Fix.** The client sends a `command_id` with every attempt. The leader commits the outcome with the transition, also if nothing changes or it refuses with 409,
and answers a copy from the latest 4,096 outcomes. A precondition on the audit log's length would have missed a job that leaves the queue, which has no entry.

**Without an id** no server can be right in both cases: in `resume`, `pause`, `resume` from one token, the third request has the same bytes whether it is a copy or a new
command. Refusing it loses nothing, whereas applying it may undo the pause. So the leader records these commands too, and a subject's second equal request gets 409, which names
`command_id`, unless it changes nothing. Requiring the id always would also have refused the first request, which is not ambiguous. No document of 0.3.0 described these endpoints.

**Tests.** `tests/coordinator/test_commands.py`; the first four fail on 4d3e2e4, and the two without an id on 47fad43. The tester's script passes.

**Cost.** A command that changes nothing now writes a record. The state has a new log. The command line of 0.3.0 can pause a job, or drain an aggregator, only once against a new cluster.
