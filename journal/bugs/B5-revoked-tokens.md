# B5: revoked tokens worked

**Found by** model testers of stress, durability and the core: on an aggregator just after the revocation and without limit without a leader; on a
starting, recovering or full coordinator; after a restore. A revoked aggregator also kept its registration for 600 s, and kept getting updates.

**Cause.** Each node applied whatever list it had, starting from an empty one, and the command returned at its commit.

**Fix.** `protect_route` asks the node whether its list suffices for the caller's role, and then checks the token again.

- An aggregator admits clients only under a lease. It counts from a time that the aggregator reported itself, so a request that waited in the socket of a
  paused process extends nothing. The leader confirms its epoch before it grants one.
- A revocation is pushed to the replicas and awaited from the aggregators. The API answers once the silent ones' leases, and the polls of unreached
  replicas, have expired. At first it answered 200 after 4 s with a list of silent aggregators, which a plain HTTP caller took for success. Now [slow bytes](new-revocation-fails-in-fetch.md) keep short read timeouts from expiring.
  Shorter leases would have broken the promise that a leader change interrupts nothing.
- Replicas read the revocations apart from the jobs' histories, and poll their peers on demand, at most once a second. Users, clients and aggregators need the answer of a
  recovered majority. This also serves key holders, and a follower that cannot write.
- Aggregators store the list with a coordinator's signature, and return it to a leader that lacks entries. Unsigned, an aggregator could revoke the operator.
- A registration carries its token's id, and ends with it.

**Status and metrics** at first used the best list that a node could get, because they are needed most without a majority. A node that has missed a revocation holds the same state as one
in a cluster without it, so whatever it tells the operator it also tells the revoked token. The expected failure asked for both 200 and a refusal, which is therefore impossible. Both now get 503, and with
`?fallback=health` both get only the node's own health. Making that public would have given it to more callers. Nodes' tokens keep the best list, because recovery and leases need them.
See also [restores](new-restore-before-aggregators.md).

**Tests.** `tests/coordinator/test_revocations.py`; all eleven fail on 4d3e2e4. Those of the HTTP status and of a coordinator without peers fail on 47fad43, like that of an unreachable
follower in `tests/deterministic/test_revocations.py`. The lease hid the planted bug of
`clients_ignore_the_job_of_a_deposed_leader...`, because the deposed leader's aggregator no longer answers. That test now runs with long leases.
The leader's confirmation before it admits a token likewise hid that bug and `unconfirmed_reads`, so both tests bypass it.

**Original scripts.** All three pass, and the testers' two. One of those needed the node's real token id in place of `aggregator-1.0`.
In 180 s of plain jobs under 38 random faults, all 729 answered probes with revoked tokens got 401, and the checker found no violation in 377 versions.

**Cost.** Without a leader, aggregators refuse uploads and downloads after two stall timeouts, at least 10 s; before, they served them without limit. Without a majority,
coordinators serve no blob to aggregators. `token revoke` takes up to 41 s while an aggregator is silent. The first leader after a restore serves 2 to 10 s later.
In an outage, metrics of jobs and uploads are missing. A revocation takes 1 s while a replica is down.
Each replica sends one small request per peer and second. Formats: the exchange's new fields, and `revocations.json` on aggregators.
