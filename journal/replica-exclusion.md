# Restarting beside a dead replica

## Problem

A restarted replica's disk proves nothing, so it had to hear from a recovered majority or from all others. With one of three dead, any restart halted the
service until an operator acted, and so after the loss of a site nothing could be restarted. The manual called that a limit without a fix.

The impossibility argument is sound only for failures that are close together. If the two survivors commit in between, they can record that the third no longer counts.

| Option | Result |
|---|---|
| Witnesses | They also survive simultaneous failures, but three sites need three more voters per role, and the operator's nodes cannot witness for key holders. Not built |
| A hand-over at a clean stop | Covers no crash. Exclusion on SIGTERM includes it |
| Smaller quorums among the survivors | Changes P1. Not built |
| **[Exclusion in two stages](../src/fedlap/replication/README.md#exclusion)** | No new machine, and it only removes quorums. A model reviewer had checked it in a bounded model without blobs or lineages |

## Why it is safe

A commit at stage 1 or 2 counts only members, which are exactly a majority, so it needs all of them. Stage 2 is therefore written only after every member has stage 1,
and stage 0 only after every member has left stage 2. So while a current record has stage 2, every quorum includes its holder. A recovered replica's record is current.
Among all members' disks one is current, because the fault model damages only a minority. [Letting the latest of their records decide](bugs/r6-new-members-restart-with-a-damaged-disk.md) was unsafe. Lineages needed one change: such a holder stands for a majority, if the own disk is empty or of its lineage.

With one of five excluded, a commit needs three of the four members. The leader then writes stage 2 only after the heartbeats of all four show its stage 1, and a member recovers from two.
Every step down reaches one of any two members, and a later exclusion needs both again. So if two recovered members have stage 2, no quorum has since counted the excluded replica.

## When to exclude

Excluding a replica that is only cut off costs availability if a member then dies. Excluding one whose process has stopped costs almost nothing, since it needs every member
for its own recovery. So silence waits 30 s, and a refused connection 2 s. A first plan with one timeout would have left a crash unprotected for seven rounds of 4 s.
No replica is excluded while a member that the majority needs [cannot store a record](bugs/r6-new-exclusion-beside-hung-follower.md).

## What the simulation found

None of these was a loss of data, and the bounded model could show none.

| Symptom | Cause | Fix |
|---|---|---|
| A replica ignored the leader for ever, 1 of 600 seeds | It had stored stage 1 alone, and the replica that it excluded then took over | It recovers again when that leader reports a commit |
| A halt after a member was killed, 7 of 100 seeds of one restore schedule | The schedule, like an operator, took a returned replica for a voter before its readmission | It reports `recovering` until then |
| The same, 1 of 100 | It had recovered a record from just before its exclusion | Heartbeats name the replicas that the leader does not count |
| The same, 4 of 254 seeds with lost messages | It reported `follower` again as soon as those heartbeats timed out | It stays `recovering` until a heartbeat counts it, or a later epoch starts |
| No `restore_conflict` 15 s after another lineage's majority returned, 9 of 254; 2 of 207 in 0.4.0 | The minority started its own recovery only after that majority had finished theirs, and each lost message costs 3 s. Neither exclusion nor the order of tests was the cause | A recovering peer's lineage counts too |
| No exclusion in 120 s, 4 of 400 seeds with lost messages | Each new leader started the 30 s again, and doubled timeouts multiplied them | Heartbeats carry the absence to the next leader |

Two more came from reasoning, and have tests. A leader can die after the readmission has reached only the returned replica, which then forwards that record.
And a member's uncommitted record can lose its only blob, which the dead replica can never confirm; one member that lacks the record suffices to drop it.

## Evidence

| Run | Seeds | Failures |
|---|---|---|
| `simulation.run --outages`: three and five replicas; 6,342 writes of stage 2 and 8,785 of stage 0; 9,553 wiped, old or corrupt disks; 3,267 clean stops | 3,000 | 0 |
| `restart_survivors`: a dead minority, every kind of damage on the members, then its return | 400 | 0 |
| The twelve schedules with several lineages | 300 each | 0 |
| `--outages` again, with the [one-phase commit](distant-replicas.md) | 2,000 | 0 |
| The whole service with a masked job, both roles at once | 62 | 0 |

Each weaker rule loses a commit in its directed schedule in the suite. Random schedules alone are weak evidence here, as they were [before](replication-protocol.md#mutations):

| Weaker rule | Caught by random seeds, of 300 |
|---|---|
| Any recovered peer suffices | 12 |
| Any leader suffices | 3 |
| Stage 1 suffices | 1 |
| A member that is itself recovering suffices; the own disk's stage suffices | 0; 0 |
| Exclusion in one step; readmission in one step | 0; 0 |
| Members answer an excluded candidate; the leader counts an excluded follower | 0; 0 |

The reviewer's other unsafe variants, a clean-shutdown flag, a reusable hand-over and three kinds of witness, have no code here to mutate.

On real processes, on three cores, one run each:

| Scenario, T = 4 s | `effective_ratio` | Longest round | `counted_work` |
|---|---|---|---|
| A coordinator and a key holder die, and a survivor of each crashes a minute later | 0.990 | 6.5 s | 0.998 |
| `dead_replica.toml`: both leaders die; then crashes after 12 s, an empty and an old disk, and a rolling restart | 1.000 | 7.1 s | 0.987 |

The two stages took 11 ms each. A coordinator and a key holder that got SIGTERM just after a peer's death had exited after 0.9 s.
