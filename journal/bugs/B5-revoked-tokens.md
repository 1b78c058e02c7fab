# B5: revoked tokens worked

**Found by** model testers of stress, durability and the core: on an aggregator just after the revocation and without limit without a leader; on a
starting, recovering or full coordinator; after a restore. A revoked aggregator also kept its registration for 600 s, and kept getting updates.

**Cause.** Each node applied whatever list it had, starting from an empty one, and the command returned at its commit.

**Fix.** `protect_route` asks the node whether its list suffices for the caller's role, and then checks the token again.

- An aggregator admits clients only under a lease. It counts from a time that the aggregator reported itself, so a request that waited in the socket of a
  paused process extends nothing. The leader confirms its epoch before it grants one.
- A revocation is pushed to the replicas and awaited from the aggregators. The API answers after 4 s and names the silent ones, and the client repeats
  until their leases have ended. Shorter leases would have broken the promise that a leader change interrupts nothing.
- Replicas read the revocations apart from the jobs' histories, and poll their peers on demand, at most once a second. Clients and aggregators need the answer of a
  recovered majority. This also serves key holders, and a follower that cannot write.
- Aggregators store the list with a coordinator's signature, and return it to a leader that lacks entries. Unsigned, an aggregator could revoke the operator.
- A registration carries its token's id, and ends with it.

**Limits.** Status and metrics use the best list that a node can get, and answer 503 only without any: they are needed most when there is no majority. A restore loses
revocations if no aggregator's disk survives, and applies them late if no aggregator runs. A follower that the leader cannot reach lags by about a second.

**Tests.** `tests/coordinator/test_revocations.py`; all eleven fail on 4d3e2e4. The lease hid the planted bug of
`clients_ignore_the_job_of_a_deposed_leader...`, because the deposed leader's aggregator no longer answers. That test now runs with long leases.

**Original scripts.** All three pass, and the testers' two. One of those needed the node's real token id in place of `aggregator-1.0`.
In 180 s of plain jobs under 38 random faults, all 729 answered probes with revoked tokens got 401, and the checker found no violation in 377 versions.

**Cost.** Without a leader, aggregators refuse uploads and downloads after two stall timeouts, at least 10 s; before, they served them without limit. Without a majority,
coordinators serve no blob to aggregators. `token revoke` takes up to 41 s while an aggregator is silent. The first leader after a restore serves 2 to 10 s later.
Each replica sends one small request per peer and second. Formats: the exchange's new fields, and `revocations.json` on aggregators.
