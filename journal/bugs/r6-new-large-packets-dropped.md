# New: a link that dropped only large packets passed every liveness check

**Found by** a model tester, who dropped one node's packets above 1,420 bytes, as a failed path MTU discovery does. A leader of the
coordinators or of the key holders kept leading and committed nothing (`leader_without_large_packets_halts_commits`). An aggregator that could
not send its range checks was never evicted (`aggregator_without_large_packets_is_not_evicted`), and a key holders' leader that could not receive them never handed over.

**Cause.** Heartbeats, a follower's Query and the request of a link probe each fit one small packet. Records and range checks do not.

**Fix.** A request with 2 KiB of padding in each direction fails a link only if small exchanges on that link keep overtaking it. Those carry more bytes than
the padded one, so a slow link delays them as much, and a pause stops them too. Neither request waits for a disk.

- A probe of a key holder sends it after its sample, whose measurement is unchanged. The link fails if the timeout passes with 8 small replies and no padded one. With fewer it is neither failed nor healthy, and
  does not qualify a successor. The existing verdicts then evict, hand over and readmit.
- A leader sends it once a request has awaited a majority for 1.5 to 3 s (`replication/path_mtu.py`). A follower fails after two attempts of 15 answered heartbeats each.
  If too few followers remain, the leader resigns in favour of one whose padded requests reach a majority without it. If all links have the fault, none does.

**Options not built.** Padding every heartbeat or follower's Query would take a fifth or more of a 150 kbit/s link, and make today's timeouts stricter. A timeout on the Accept cannot tell a
slow link from a blocked one, and only slows the rotation of leaders when all links have the fault.

**Failed attempt.** At first the probes of aggregators were padded too. On a congested link between sites that delayed an aggregator's first answer to a new leader
past its eviction, and the round counted 8 of 12 updates (`test_sites.py`). Aggregators download samples from each other, which covers both directions.
The leader's probe at first shared the heartbeats' pool. At a round trip of 0.5 s a heartbeat then needed a new connection, and the leader was replaced. It now uses the pool of the blob downloads.

**Tests.** `tests/deterministic/test_path_mtu.py`, of which four failed before the fix. The others cover the fault on all links, and slow links.

**Original scripts.** Both pass: 3 versions in 10 s (coordinators) and 9 s (key holders), and 10 versions in 11 s with one eviction. With the fault on all
links between real replicas, one run per role had three further epochs and then no leader: blocked requests use up the pooled connections, and the heartbeats then fail too.

**Cost.** 2 KiB each way and one more round trip per probed link to a key holder, and the same per follower during a slow commit, followed by a pause of eight times the probe's duration. `Query`, `ReplicaState` and
`SampleRequest` have new optional fields.

## The leader's links to aggregators, and jumbo frames

The first fix left both out. In each case commits stopped for as long as the fault lasted.

- **Leader to aggregators.** Every exchange timed out, and the probe that this silence starts had no padding. If that probe finds a healthy link and the silence continues, the leader now repeats it with `is_padded`.
  No other probe of aggregators changed, which avoids the failed attempt above. The silence's own timeout of about 1 s could not judge sites 0.3 s apart, so the padded probe has 10 s.
- **A path MTU above about 2,500 bytes** passed the 2 KiB. A request with 9 KiB now follows, and fails a link only after 36 small replies. With fewer, the result of the 2 KiB stands, so no slow link loses its verdict.
  The replicas' probe is unchanged. In simulations with path MTUs of 3,000 to 8,400 bytes, commits continued. In the two logs that were read, the leader resigned because its blobs did not arrive.
  A record above the path MTU without such a blob would go undetected; no test produced one.

**Tests.** `test_leader_whose_large_packets_reach_no_aggregator_is_replaced`, `test_key_holder_leader_that_receives_no_jumbo_frames_hands_over`, and one in which all coordinators have the fault and the leader stays.

| Script on real processes, one run each | Before | After |
|---|---|---|
| `leader_large_packets_reach_no_aggregator` | 1 version in 75 s | 5 in 18 s |
| `key_holder_leader_without_jumbo_frames`, with a path MTU of 4,000 bytes | 1 version in 75 s | 5 in 11 s |

**Cost.** Another 9 KiB each way and one more round trip per padded link. A slow link's probe can last until its timeout. `ProbeRequest` has a new optional field.

**Three regressions**, which two model testers found. Each has a test in the same file, and its script passes.

- `equal_jumbo_fault_rotates_leaders`: a follower's probe has half the timeout, so at some round trips only the leader reached a verdict, and followers with the same fault took turns as leader.
  If a link has failed on the 9 KiB, only one that has delivered them now counts as better. `LinkResult` has a new optional field.
- `harmless_jumbo_limit_blocks_handover`: a leader discards a probe in which all its links failed, so a path MTU that no round exceeded hid an unreachable key holder leader.
  A first fix judged that probe again without the 9 KiB, but the same limit still disqualified every successor (`jumbo_limit_still_blocks_handovers`).
  The 9 KiB now count only in a probe in which nothing else has failed. So a lost jumbo frame goes undetected beside another failed link, as in 0.5.0.

**Open.** A verdict needs a timeout of about 16 round trips, or 50 for jumbo frames, and the probe of the key holders has one stall timeout.
`test_distant_key_holder_leader_that_receives_no_large_packets_hands_over`, with 0.15 s and rounds of 8 s, is expected to fail.
An attempt gave that probe at least 10 s. It passed this test and the 20 key holder cases of `test_partial_failures.py` and `test_slowness.py`, but was dropped:
the same timeout judges slow and silent links, so it would delay those handovers, and pass a link that is too slow for a seal.
