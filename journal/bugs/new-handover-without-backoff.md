# Handovers ignored the follower's speed, and one kind had no backoff

**Found by** a model reviewer of [the handover beside a minority of key holders](new-node-beside-key-holder-minority.md), and shown in the simulation.

| Symptom | Cause | Fix |
|---|---|---|
| A slow follower took over although a fast one existed | `find_better_follower` compared node ids | It compares durations |
| With one key holder isolated, and each leader's requests to the others limited to 2 kB/s, leaders changed every 3 s and committed nothing | That resignation's timeout was fixed | It grows like that of the other link resignations |

**Measured** in four simulated minutes of the second schedule, one run each: 81 resignations and no version before, 13 and three versions after.

**Limit.** Progress in that schedule stays slow and irregular, and at 1 kB/s there is none.

**Test.** `tests/deterministic/test_handover.py`: both tests fail without the fix.

**Cost.** After recent resignations, a leader that is cut from most key holders hands over up to 64 s later. If each new leader is fast for its first 50 ms,
rotation committed more: 38 versions in three minutes at 300 B/s, against 11 now.
