# A congested leader stayed after several others were replaced

**Found by** a model tester of the core, which limited one leader's link after another to 400 kbit/s.
In one run on real processes, four versions took 5, 6, 27, 8 and 40 s under the first five leaders. The sixth stayed, and committed nothing in 60 s.

**Cause.** The followers' timeouts doubled with each replaced slow leader, and were reset only after five minutes without a late heartbeat. That kept
[equally congested coordinators](new-probe-deposes-congested-leader.md) from rotating, but did not distinguish them from congestion that moves from leader to leader.

**Fix.** A leader that commits a version before any late heartbeat shows that leading alone congests no link. Its heartbeats report the commit, and each replica that saw
no late one resets its timeouts. Every reset needs a new version, so elections cannot replace all progress.

| Case | Before | After |
|---|---|---|
| Simulation, successive leaders at 8 kB/s: slowest pair of versions | over 120 s (3 of 6 leaders) | 30 s (96 leaders, 8 seeds) |
| Real processes, ten successive leaders, one run: slowest four versions | 59, 55, 38 and 31 s | 36 s, and otherwise at most 5 s |
| Real processes, all coordinators at 400 kbit/s and one pause of the leader: versions in 150 s | 18, 19, 19, 13 | 18, 18, 16, 17 |
| Elections in those runs | 2, 2, 2, 5 | 3, 2, 4, 4 |

Without the pause, all six runs before the fix had 19 versions and no election. So did four of six after it. The other two, beside other load, had 18 and 15 versions, and 3 and 4 elections.

**It recurred** in 1 of 12 seeds, with 65 s for two versions. A replica whose own link had just been congested saw the next leader's first heartbeats late, so it kept its doubled timeout
for that whole term. When that leader was congested, its heartbeats came every 1.2 to 2.4 s: one follower timed out 16 times, and the other did not vote.
A follower cannot tell whose link is slow, but the leader can. It now reports progress only while a majority has never been late, and every replica then resets its timeouts.
In 32 seeds the slowest of 192 leaders took 16 s.

**Limit.** A node's own resignations within five minutes still double its wait for the next one, up to 64 s. The key holders' leaders commit no versions, so their timeouts are unchanged.

**Test.** `tests/deterministic/test_successive_congestion.py` fails without the fix.

**Cost.** One optional field in the heartbeat. Equally slow links that delay heartbeats only in some rounds can cause more elections.
