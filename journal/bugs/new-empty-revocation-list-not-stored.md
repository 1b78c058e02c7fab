# A restarted aggregator had no health metrics if nothing was ever revoked

**Found by** a model tester of access: without a leader, `/metrics?fallback=health` answered 503 after a restart, but 200 if any token had been revoked.

**Cause.** The leader's cache of its signature started with the empty list's reference, so it never signed that list, and aggregators stored none.

**Fix.** The cache starts empty.

**Tests.** `test_a_restarted_aggregator_reports_its_health_if_nothing_was_ever_revoked` fails without the fix. The original script passes.

**Cost.** One signature per term, and one small write per aggregator and term.
