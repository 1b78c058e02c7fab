# A round as one state machine

## Problem

A round's state lay in two classes, the sealer's attempts, the pool, the fence and the key holders, and the runner overrode the pure
decision. After a refused selection it raised `min_updates` above the cohort ("130 of 130 updates, fewer than min_updates = 131"), and a
member that had delivered was never replaced. Other stalls had the same shape, a wait with no bound that one input could hold:

| Input | Result |
|---|---|
| 30 periods without key holders | Members were replaced, both sets of updates counted, and a delivery share above 1 crashed every leader |
| 3 of 63 clients report a pace for a later round | A deadline of 113 days, kept in the replicated hints |
| One client keeps loading | Round 1 never starts |

## Decision

`scheduling/round_machine.py` has four phases, seven events and four actions. The runner and the fleet model both call
`Scheduler.decide_action`, so the model no longer has its own copy of the loop.

| Question | Chosen | Rejected, by argument |
|---|---|---|
| A refused selection | Names the updates that cannot count. They leave the count, and their members are replaced | Raising the threshold: it has no way back |
| Who is replaced | Each member on its own timer: 10 periods, or a quarter of the wait before it joined | One doubling timer per round: replacements arrive one by one, and each doubled it |
| An outage of the servers | An event. It stops the timers and the doubling of extensions | Clamping the share only. That is done too, but alone it still replaces innocent members |
| Estimates | Need a third of the present members, for open rounds only | A limit on the change per round: a colluding few still drift it, and honest changes are slow |
| The first round | Loading clients get the median load time of the ready ones | A constant: a 6 GB model loads for an hour |
| After the release | The masked sums are on a majority before it | Resending, then an unchanged commit: correlated noise needs every release applied |

## What the property test found

`tests/coordinator/test_liveness.py` draws fleets in which exactly `min_updates` clients can deliver, behind up to twice the cohort of absent, hung,
suspended, endlessly loading or uncountable ones, with losses, outages and failovers. With the first version, 15 of 300 seeds had no end in 1,000 periods.

- Wrong guess: the replacement timer grew too fast. A quarter instead of the whole wait left 15 of 300.
- Cause: loading clients outside the cohort filled the supply, so no replacement was invited. While a round is blocked they now count only for half of that time.

Now the median is 26 periods and the 90th percentile 105. One seed of 300 is still open after 1,000: invitations go to whoever asks
first, and it keeps drawing the four faulty clients for its one free slot. Remembering who was tried [ended that](bugs/C8-rounds-stay-open.md).

## Grace and first cohorts

The grace was 0.3 periods whenever one upload was open and one update missing. Waiting can gain only the missing share, so it is now three times
that share. The first cohorts assume equal clients of which 90% deliver (1.13 times at 2,000 a round), and round 2 grows if the first plan needs it.
Fleet model, plain updates, 16 seeds, standard errors 0.002 and 0.004:

| Variant | `realistic`: ratio, longest round | `hard_fleet` |
|---|---|---|
| 364cd10 | 1.046, 2.5 s | 1.217, 6.8 s |
| Both changes | 1.050, 2.6 s | 1.233, 8.5 s |
| With the old grace | 1.049, 2.4 s | 1.233, 8.3 s |
| With first cohorts of 1.3 | 1.049, 2.5 s | 1.223, 8.7 s |

Neither gains in the model, which has no stuck uploads of a large cohort and no overloaded aggregator; those are their reasons, and were not measured here.
The smaller first cohort costs a 60-round job of a hard fleet about 0.01. Its longest round is version 3, after version 2 now commits 2 s earlier; that cause was not found.
The quorum also removed deadlines that jumped by a period and back when the three slowest clients were the first to report a block.

Wrong guess: an extended round could start its grace at `min_updates`. In the first rounds of slow links that cost 0.005 of the whole job's counted work,
so it now applies only after a loss.

## Size

The aim was less code, and was missed: the files that were replaced had 2,792 lines, and their successors have 3,156. The runner fell from 298 to 277 and the sealer from 203
to 162. The explicit events, the key holders' links, the stored sums and the step times cost more than one channel saved.
