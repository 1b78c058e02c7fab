# The first full-size run

full_size.toml ran once, at the `baseline` commit (453799e): 3 coordinators and 12 aggregators on 2-core virtual
machines, and 20,000 phones on 64 four-core hosts. All 15 rounds committed. docs/performance.md has the figures.

## What happened

| Rounds | Period | Observation |
|---|---|---|
| 2-4 | 161-167 s | On one fleet host the median upload took 63-75 s where the link needs 43 s, and the slowest 103 s. Commits took 8-12 s |
| 5 | 190 s | An unprovoked failover during the seal, which was repeated |
| 6-7 | 178, 167 s | An aggregator was killed. Re-sent uploads took up to 169 s, and the leader waited about 40 s for 2,000 updates in both rounds. A second unprovoked failover |
| 7-8 | | Phones started late and did a fifth fewer steps |
| 9-15 | 163-219 s | Lost work raised the cohort from 2,200 to 2,600, and catch-up grew with every version. The leader was killed in round 10, and a third unprovoked failover followed |

## Causes

**The aggregators' machines were saturated.** After nine rounds one of them had spent 564 CPU seconds in the
aggregator, 359 in the tunnel that carries its traffic and 357 in the hypervisor's agent, with 268 s of steal
time. Its CPU pressure was 52% over five minutes. All phones upload in the same 43 s, so the peak decides.

**Two feedback loops add load when there is too much.** Over-selection answers lost steps with more phones, and
rotation continues whatever the transfers cost. Both are right when phones are the limit, and wrong when servers are.

**The followers' timeout was 1.2 s whatever the round's length.** The leader's event loop pauses for about that
long when it answers 3,000 held check-ins.

## Changes, and what is not done

| Idea | State |
|---|---|
| The leader tells followers to wait a sixteenth of a round, up to 5 s. A dead process is still found by the probe after 0.4 s | Done; not measured at full size |
| Answer held check-ins in slices | Done ([wide-critical-path.md](wide-critical-path.md)); not measured at full size |
| Lengthen tenures once transfers take over 62% of a round | Written and removed: it could not be measured, and it would also act on fleets with slow links |
| Detect saturated aggregators from their own CPU, and then hold the cohort at 1.1x and pause rotation | Not built. This is the next step |
| Give faster aggregators more clients: machines differed by 2.1x ([scaling.md](scaling.md)) | Not built |

A wrong guess: that 43 s of upload, 10 s of commit and 35 s of download left so much of a 160 s round free
that servers could be sized for their mean load.
