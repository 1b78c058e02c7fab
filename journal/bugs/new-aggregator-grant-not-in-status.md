# Status missed an aggregator that the key holders refuse

**Found by** a model tester of operations: after a replaced grant that reached only the coordinators, status said "No problems" until a masked job was blocked.

**Cause.** Without a job, only coordinators called the key holders.

**Fix.** Each aggregator asks for their status every 3 s and reports the result to the leader. A refusal is `grant_refused`. An old address or authority has the same effect, so three
probes without any answer are `aggregator_cut_off`, if the leader reaches a key holder.

**Tests.** Both cases of `test_aggregator_with_an_outdated_grant_is_named_without_a_job` fail without the fix. The original script passes.

**Cost.** One small request per aggregator and key holder every 3 s, and two optional fields in the exchange and in status.
