# Saturated links delayed a failover, or replaced every leader in turn

**Found by** a model: with a saturated link of the leader, one failover took 36 s. Limiting every coordinator's link in the simulation then showed a job that never committed.

| Symptom | Cause | Fix |
|---|---|---|
| Followers timed out alternately | The pre-vote needed both at one instant | A follower votes against a leader for 10 s after a timeout |
| Each new leader was replaced | The timeouts were fixed, and leading is what saturates the link | They double, up to 16 times, when a leader is replaced just after a late heartbeat. So does the limit for unreachable leaders |
| A stable leader committed nothing | Each request had 3 s, and its retry sent the record from the start | The timeout doubles, up to 48 s, while the peer answers a short request |
| A link that turned slow during the replication of a commit kept its leader | Only a seal request started a probe | So does a replication of two stall timeouts |

**Tests.** `leader_resigns_if_its_link_turns_slow_during_a_commit`, `followers_that_time_out_alternately...` and `job_continues_if_leading_is_what_saturates_a_link` in `tests/deterministic/test_slowness.py`. Without the fix the leader stayed, and no version followed.

**Measured** in the simulation, with rounds of 2 s. With only the leader at 16 kB/s, five seeds failed over in 7 to 27 s before, and in 2 to 25 s after: where too few heartbeats are late, the probes
of its links to the aggregators decide. At 8 kB/s or less it takes under 7 s. With all coordinators at 16 kB/s, three versions take about 220 s.

**What remains.** With all coordinators at 8 kB/s the leader stays, but its exchanges with the aggregators time out during each seal, and no version followed in 600 s.

**Cost.** Two followers that each lose the leader briefly within 10 s cause a failover. For five minutes after slow leaders, a silent one is replaced later. `ReplicaState` has one more field.
