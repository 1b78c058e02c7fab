# A lagging aggregator forbade an assigned client's upload

**Found by** a model tester of clients. With the leader's link to one aggregator cut for 10 s, a client that had just been added to a round got 403, and dropped its update.

**Cause.** `authorise_upload` waited 2 s for a newer cohort, and then took its own for current, even without any exchange.

**Fix.** It answers 403 only after two exchanges with the leader that made its announcement, since the second began after the request. Otherwise it answers 503.

**Tests.** `test_an_aggregator_whose_cohort_may_be_outdated_does_not_forbid_an_upload` got 403 before the fix. The test of forged tickets now has
a leader that keeps exchanging. The original script passes.

**Cost.** During a failover, a client outside the cohort gets 503 instead of 403.
