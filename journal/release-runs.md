# The four runs on separate machines, with noise

**Problem.** Release 0.2.0 measured 1.086 for the main job, with a default that leaked, and 1.286 at the real block size. The goals for 0.3.0 add epsilon 8,
ten server cores, and ten times the fleet. [Another entry](figures-of-earlier-releases.md#on-separate-machines) has the figures; this entry has the commits, the failures and the causes.

The plan was one frozen commit. Two runs failed on their first attempt and needed fixes, so each ran on the newest commit at its start:

| Run | Commit | Server code that it lacks |
|---|---|---|
| `main_job` | b5be368 | The upload queue, which its 0.5 MB uploads would not use; the other two fixes below; the progress rule of 25cbd9f |
| `full_size` | c4293c3 | The leader's timeout below |
| `real_scale` | 414a323 | The upload queue, the progress rule and the leader's timeout |
| `real_scale`, cut to 8 rounds with its faults in rounds 4, 6 and 7 | 7c77eed | None |
| `tenfold_real_scale` | a636671 | The leader's timeout |

## What only the real size showed

| Failure | Cause | Fix |
|---|---|---|
| `real_scale` failed at its submission | Replicating 6 GB on one-core coordinators took 4 minutes. The job's descriptor was pinned for 120 s, and the collector deleted it | A submission keeps it until the end (38746c4) |
| `tenfold_real_scale` collapsed in round 2 | TCP memory, evictions of busy aggregators, and full disks | [A queue for uploads](tenfold-real-scale.md) |
| In `real_scale`, the kill of one of two aggregators made two leaders resign, and the commit took 69 s. Two more resigned later | A leader resigns when it seems cut off from the aggregators. That test waited about a second whatever the round's length, and the only live aggregator was busy with the repeated uploads | It follows the stall timeout (7c77eed) |

No test or smaller scenario had shown any of the three.

## Where the main job's updates go

A trial of 60 rounds at 531f46c measured 1.077 = 1.013 / 0.940, with 9.6% discarded and a median commit of 0.82 s. Of about 2,560 assignments a round:

| Fate | Updates |
|---|---|
| Delivered | 2,223 |
| The client dropped out while it trained | 156 |
| It dropped out during the upload | About 70 |
| Late | About 65 |
| Never started | 22 |

The cohort is at its limit of 1.3, so the planner cannot make up for these. Clients that are slower than the median also deliver fewer than `local_steps`.
[lost-updates.md](lost-updates.md) has what was tried.

## Results

**`main_job` misses: 1.074 = 1.014 / 0.944**, against 1.086 without a guarantee before. The time is within 1.4% of its limit, so the rest is the lost work above.
The earlier run's other defects are gone: the aggregator's kill cost 0.23 periods instead of a round of 39 s, the two leader changes are the planned ones, and the audit found no violation.

**`full_size` went from 1.286 to 0.989**, on two cores fewer and with 4.0 upload bits instead of 2.4. Its cause was the clients' parallel connections, which a busy aggregator
provoked. The CPU goal is missed: of 0.39 s per update, the aggregators take 0.31 s for 53 MB, all of which they write to the spool. One aggregator's machine was lost in the last minutes;
its last usage samples may be missing.

**`tenfold_real_scale` meets its goals.** Round 1, which has no measured rates, counted 19,107 updates and took 22 s of grace. Later rounds counted about 23,500.

**`real_scale` meets its ratio, 1.051 = 1.011 / 0.962, and misses three other goals.**

| | 20 rounds at 414a323 | 8 rounds at 7c77eed | Goal |
|---|---|---|---|
| `effective_ratio`, `counted_work` | 1.051, 0.962 | 1.048, 0.954 | 1.06, 0.95 |
| Updates in the round that the aggregator's kill hit | 1,351 | 1,948 | |
| Delay by the kill of an aggregator, the leader, a key holder, in periods | 0.34, 0.04, 0.25 | 0.16, 0.00, 0.12 | 0.15 |
| Leader changes | 5 | 1 | |
| Server CPU seconds per update | 0.133 | 0.143 | 0.10 |
| `slow_link_share` | 0.2395 | 0.241 | 0.24 |

The runs differ in the upload queue and in their machines too, so the gain is not the timeout's alone. A third of the CPU time belongs to the coordinators and key holders.
After a key holder's kill, the `unmask` step probably waits while its successor regenerates the masks on one core: its maximum was 12 and 20 s. In the long run round 15 took 196 s without a fault, a slow commit or a
log line; the cause is unknown. The fleet model does not show it: with six seeds its longest round of `real_scale` took 177 s. The deadline plus the longest grace, about 208 s, would allow it.
Nor does the model show the [collapse after a failover](overload.md): with two seeds, the longest round of `tenfold` took 67 s at T = 60 s. It has no connections or accept queue, so this clears only the scheduler.

`large_blocks` ran once more at the final code, on another machine with 32 cores: ratio 1.093, 0.46 CPU seconds per update, and an `announce` step of at most 0.03 s. `real_training` measured 1.107 and 1.424 on a shared machine. In the second run a client alone needed 4.6 s for the steps that had been
measured at T = 3.5 s, and 2.8 s against 3.3 s in the first. Clients trained 95% of the time in both, so it needs a dedicated machine.

## The scenarios on one machine

| Commit | Runs | Not met |
|---|---|---|
| 531f46c | `aggregator_slice`: 1.080, against 1.398 at 364cd10 | CPU 0.49 s per update (0.80 before): aggregators 0.30, coordinators 0.12, key holders 0.075. Idle servers use 0.2 cores |
| b5be368 | `uniform`, `realistic`, `few_examples`, `hard_fleet`, `faults` three times, `partial_faults` | The restart of all servers takes 14 s on 8 cores, and 10.6 s on 32 |
| 414a323 | The fixed cohort, overlap and compression, the other fleets, and `hard_fleet` again: 1.127 | |
| c4293c3 | `lossy_links`, on two machines | |

Two later seeds of `faults` measured 1.074 and 1.075, with longest rounds of 14.5 and 14.8 s. [release-benchmarks.md](release-benchmarks.md) has `wide` and `large_blocks`.

## Next

| Idea | Expected gain |
|---|---|
| An aggregator hands its partial sum to the coordinators before the deadline, in increments | A kill would cost only the uploads since the last increment. With two aggregators it now costs half of a round's, which the other must take again |
| A client repeats an upload with fewer stripes | The survivor's second burst would be smaller than the first |
| Remove the spool, and hash with BLAKE3 | The largest parts of an aggregator's CPU time for dense uploads |
