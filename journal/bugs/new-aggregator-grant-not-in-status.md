# Status missed an aggregator that the key holders refuse

**Found by** a model tester of operations: after a replaced grant that reached only the coordinators, status said "No problems" until a masked job was blocked.

**Cause.** Without a job, only coordinators called the key holders.

**Fix.** Each aggregator asks for their status every 3 s and reports the result to the leader. A refusal is `grant_refused`. An old address or authority has the same effect, so three
probes without any answer are `aggregator_cut_off`, if the leader reaches a key holder.

**A regression.** For some seconds after an outage of the key holders, the aggregators' reports still described it, and status said `aggregator_cut_off`: in 11 of 180 statuses on real processes, and now in none.
The leader omits those reports for 15 s after its own latest failed probe. Coordinators probe every 5 s instead of 10, so that they miss no such outage.
`test_no_aggregator_is_named_when_the_key_holders_return` fails without that.

**Tests.** Both cases of `test_aggregator_with_an_outdated_grant_is_named_without_a_job` fail without the fix. The original script passes.

**Cost.** One small request per aggregator and key holder every 3 s, and two optional fields in the exchange and in status.
