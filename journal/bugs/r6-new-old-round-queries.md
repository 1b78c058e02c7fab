# One client's queries of old rounds took an aggregator's event loop

**Found by** a model tester of the core, with `old_round_queries_exhaust_aggregator`: 96% of the loop, within the rate limit.

**Cause.** Eight contributor lists were cached for all jobs, and a miss counted as one request.

**Fix.** The cache holds 400,000 contributions, and a miss counts towards its client's rate by the list's size.

**Test.** `test_queries_of_old_rounds_are_charged_and_decode_each_list_once` in `tests/aggregator/test_client_limits.py`. The script passes.

**Cost.** About 80 MB more memory once clients have asked about 200 rounds of 2,000 updates (calculated).
