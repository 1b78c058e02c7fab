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

## Congestion collapse

With all coordinators at 8 kB/s in the simulation, still no version followed. A model tester saw none in 100 s on real processes at 150 kbit/s.
Each cancelled request was repeated at once, on a new TLS connection, so the retries kept the link congested.

| Cause | Fix |
|---|---|
| An exchange's timeout returned to 2 s after each reply, so each seal lost an aggregator | `ExchangeLatencies`: at least eight times the peak duration with the fastest other aggregator. The seal's requests and those to the key holders follow it |
| Probes followed each other, and their samples were most of the traffic | A probe that no coordinator passes is followed by a pause of that length |
| A request to the key holders polled all of them every 0.5 s or less | The interval grows fourfold after a poll without an answer |
| No registration finished in 2 s, so all expired | The timeout adapts, up to 16 s |
| Each leader resigned because its followers' requests timed out. A leader never extended its own timeouts, and forgot them after 5 minutes | Late replies count like late heartbeats. While they continue after a replacement, that resignation waits 64 s |
| A record's timeout grew only if a short request took under 3 s. That stalled a masked simulation at 7 kB/s, and probably 2 of about 25 at 8 kB/s | That request has the heartbeats' timeout |
| A stalled download discarded its last MiB, and a TLS record took longer than the stall timeout | The bytes are kept, and each stall doubles the timeouts, up to 8 times |

The first row alone lost no aggregator, but committed nothing. Counting bytes by request path found the others.

**Tests.** `job_continues_if_leading_is_what_saturates_a_link[8000]`, `commit_ends_although_a_short_request_needs_more_than_its_base_timeout` and
`replica_keeps_the_bytes_before_a_stall_and_then_waits_longer` fail without the fixes.

**Measured** at 8 kB/s in the simulation: three masked versions in 550 to 620 s, with three seeds. On real processes at 150 kbit/s with queues of 50 packets,
on a busy machine, one run each, versions in 600 s:

| | Plain | Masked |
|---|---|---|
| Before | 4, the first after 157 s | 2, the first after 290 s |
| After | 5 in 512 s, the first after 117 s | 4, the first after 94 s |

**Limit.** So the real job was slow rather than stalled, and it stays slow: with most of the fixes, a first masked version took up to 240 s, while leaders were replaced. Rounds get only what heartbeats, registrations and etcd leave:
etcd alone sent about half of all bytes. A link that cannot carry those commits nothing.

**Cost.** Two followers that each lose the leader briefly within 10 s cause a failover. For five minutes after slow leaders, a silent one is replaced later. `ReplicaState` has one more field.
For a few seconds after slow exchanges with all aggregators, a silent one is dropped later. After a long partition, a registration can come up to about 8 s later.
