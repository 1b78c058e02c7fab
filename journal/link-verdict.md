# One channel, and one verdict on links

## Problem

Three request loops per aggregator (view, status, check-ins) each had an ordering and a timeout, and one late status reply dropped a busy aggregator, whose
clients then sent everything again. Only aggregators' links were probed: one cut between the two leaders stopped a job while the status said "No problems". An aggregator that
paused during a reduce was evicted after it had returned.

## Options for a failed link to the key holders' leader

Only the last was built.

| Option | Verdict |
|---|---|
| Followers relay requests | Repairs any cut without an election, but not a leader whose whole link is slow, and adds a second path for masks |
| The coordinators' leader resigns | Does not help aggregators, and repeats a seal |
| Evict the aggregator that is cut off | Costs capacity, and fails when all are |
| **Probe every key holder, and ask their leader to hand over if a follower's links are better** | The comparison that already judged aggregators and the leader. The request travels through that follower |

A handover needs a follower that fails no source which the leader serves, so two cuts cannot rotate the leadership for ever. The operator can now cause elections
among the key holders, which delays only its own job.

## A slow node is not a dead one

- An aggregator is lost after two failed exchanges, so a stall of the leader's own process costs none. If no other answers, it takes four.
- A probe's timeout counts ticks, and doubles while an aggregator's CPU is busy.
- An aggregator is blamed without a failed link only if it answered throughout the failed seal: that separates a hung disk from a pause.
- The first readmission probe follows the aggregator's next answer. At first it started at once, failed against the pause, and delayed the return by a stall timeout.
- A request to the key holders is abandoned when another of them leads, not when it is slow.
- Followers wait a sixth of a round for a silent leader instead of a sixteenth. A dead one is still found by its closed port.

The main job's 39 s round after an aggregator's kill, and its unplanned leader changes, were not reproduced. The first and last points are the suspected causes.

## Results

The key-holder faults of `partial_faults.toml`, with 24 clients a round, T = 4 s, one run at a load average of 50, no violation and no change of the coordinators' leader:

| Link of the key holders' leader | Longest delay in periods |
|---|---|
| Cut from the coordinators' leader / 1 Mbit/s to it | 0.04 / 0.60 |
| Cut from all aggregators / from one | 0.56 / 0.49 |
| 1 Mbit/s to the aggregators / on its whole link | 0.33 / 0.12 |
| Instead: an aggregator pauses for 3.6 s in the seal, before the readmission's fix | 0.90, and 21 of 31 counted |

On 364cd10, five of the ten link cases of `tests/deterministic/test_partial_failures.py` commit nothing for five periods, and three of its four pauses leave the aggregator evicted.

Kills at T = 160 s in the deterministic simulation, which has no CPU time (16 a round, two aggregators, shaped uplinks), as the delay of that round:

| Kill | Delay |
|---|---|
| An aggregator during the uploads, in the reduce, after the release | 0, 7.5 s (0.05 periods), 0 |
| The leader in the seal, in the commit | 0.7 s, 0.5 s |
| The key holders' leader before, after the release | 0.9 s, 1.0 s |
