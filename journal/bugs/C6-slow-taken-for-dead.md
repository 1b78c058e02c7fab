# C6: slow was taken for dead, and one slow call blocked the rest

**Found by** model testers of stress and privacy, and a model reviewer.

| Symptom | Cause | Fix |
|---|---|---|
| No leader with an `fsync` of 1.1 s everywhere | The leader's wait behind its whole disk queue was compared with a random phase of an idle follower's probe | The wait restarts with each finished operation, and must be four times the followers' longest of eight probes |
| Leaders rotate if leading is what slows a disk or link | Idle followers always look better | Each resignation for one cause doubles that node's limit, up to 64 s |
| One unanswered DNS name deposed healthy leaders, and a DNS outage stopped the job | uvloop has two threads for all lookups, and addresses expired | `transport/resolver.py`: one lookup per name, in its own thread. The last address is used unless the name is gone |
| A blocked log delayed announcements | The event loop wrote it | A thread writes it from a bounded queue, and counts dropped lines |
| The key holders' leader never handed over | The request went through one follower, and named no successor | It goes through all, and the successor campaigns 1 s before the others. Coordinators name theirs too |

The rotation was found by the new tests: with 8 kbit/s from every coordinator to the only aggregator, each leader's own traffic failed
its probe. They also showed a gap in the simulation's checker, which missed a record that a leader finished writing after it had resigned.
Whether the log caused the unexplained stalls of earlier runs is unknown.

**Tests.** `deterministic/test_slowness.py`, `transport/test_resolver.py` and `transport/test_logs.py`. On the commit before the fix,
leaders resigned 7 to 35 times, handovers failed, requests timed out, and the process hung on its log.

**Original scripts.** All four pass, also with `--key-holders` and `--ping-pong`. On a busy machine, 4 versions commit in 120 s with the slow `fsync`,
and 99 in 100 s with the unanswered name.

**Cost.** A hung leader resigns later if its followers' disks need over 0.5 s, or if it has resigned for that cause within five minutes.
If a named successor fails at that moment, the election takes 1 s more. SIGKILL loses queued log lines. `Resign`, `HandoverRequest`
and `ReplicaState` have one more field each.

Simulated seconds until another coordinator leads, with rounds of 2 s and one seed:

| | Shutdown | Kill | Pause | Isolation | Hung `fsync` | No aggregator reachable |
|---|---|---|---|---|---|---|
| Before | 0.15 | 0.4 | 1.52 | 1.52 | 2.96 | 2.3 |
| After | 0.13 | 0.4 | 1.52 | 1.52 | 2.96 | 2.2 |
