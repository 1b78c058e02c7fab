# A restored leader admitted revoked tokens before the aggregators started

**Found by** a model tester of [revocations](B5-revoked-tokens.md), by reading.

**Cause.** The leader awaited the lists of all registered aggregators. With none registered, it served after 2 s.

**Fix.** It also waits for a first answer, within the same 10 s.

**What is left.** If no aggregator answers by then, the later revocations apply only when one joins. Waiting for ever would make a restore without aggregators useless.

**Test.** `restored_leader_admits_no_revoked_token_before_the_aggregators_start`: with 7 s it fails without the fix, and with 30 s it is expected to fail.

**Cost.** In a cluster with an audit entry and no known aggregator, a new leader serves after 10 s instead of 2.
