# A retried command undid a later one

**Found by** a model tester of the operator's tools. One `job resume` whose reply was lost, or whose first request was delayed, took effect again after a
confirmed `job pause`. `pause`, `drain` and `undrain` had the same flaw.

**Cause.** Those commands were idempotent only while no other command intervened.

**Fix.** The client sends a `command_id` with every attempt. The leader commits the outcome with the transition, also if nothing changes or it refuses with 409,
and answers a copy from the latest 4,096 outcomes. A precondition on the audit log's length would have missed a job that leaves the queue, which has no entry.

**Without an id no server can be right.** In `resume`, `pause`, `resume` from one token, the third request has the same bytes whether it is a late copy or a new command, and a retry may
come on any connection at any time. The first history requires that it changes nothing, and the second that it resumes. So such a request is a new command, as in 0.3.0, whose documents described no such endpoint.

**Failed attempt.** The leader recorded these commands too, and answered a subject's second equal request with 409 unless it changed nothing. No copy could undo anything, but an existing
program could then pause a job only once, and a refused pause lets a job spend budget. That is worse, so it was undone. A closed connection already cancels a request that has not reached
its transition, but proves nothing: the close may arrive after the copy.

Requiring the id would break every program that pauses a job over HTTP. A redirect to a URL with a new id stops a late copy, but not a retry after a lost reply, and many clients do not follow it.
So 0.4.0 left this open. Release 0.5.0 [requires the id](../operator-requests.md).

**Tests.** `tests/coordinator/test_commands.py`; four fail on 4d3e2e4. The one without an id shows that an equal request is a new command. The tester's script passes.

**Cost.** A command that changes nothing now writes a record. The state has a new log.
