# A resumption or a failover during a pause lost the reported costs

**Found by** a model tester of [an earlier fix](new-continuation-never-starts.md). A job with full spools was paused, its clients went offline, and it was resumed and cancelled.
Its continuation was accepted, and waited before round 1. A restart of the leader in place of the resumption did the same.

**Cause.** The clients' reported rounds were only in the job's runner until the job ended.

**Fix.** A resumed job's runner inherits them. During a pause the leader stores the costs that a cancellation would have, at once and every 5 s if they have changed.

**Failed attempts.** Storing only the committed rounds, or only at the start of the pause, missed the last charges. With real processes the continuation still waited.

**Limit.** If the leader fails while the job runs, its successor has the costs of the last pause and of the clients that check in with it.

**Test.** `reported_costs_outlast_a_pause` in `tests/coordinator/test_budget_planning.py` fails without the fix.

**Cost.** A private job's pause takes one or more further commits.
