# G8: a deposed leader answered the policy and eligible-clients requests

**Found by** a model tester, with `replication/deposed_leader_answers_policy`.

**Cause.** These two routes did not confirm the leadership with a majority.

**Fix.** They do, like the other routes.

**Tests.** `test_deposed_leader_answers_no_planning_request` in `tests/revocations/test_open_requests.py`. The script passes.

**Cost.** One round trip to the replicas per request.
