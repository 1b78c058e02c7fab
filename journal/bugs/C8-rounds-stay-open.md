# C8: a round that could close stayed open

**Found by** model testers of leaks and stress, and by seeds 53, 146 and 169 of `test_liveness.py`, which ran only 40 of its 300 seeds.

| How it showed | Cause | Fix |
|---|---|---|
| With `min_updates` reached, one open upload held the round for 27,505 s | Each added client doubled the extension | An extension grows with the time waited, not with a count. At `min_updates` the deadline falls to one constant extension, and is announced |
| Two clients that never deliver took turns in the free invitation | The first to ask got it | Only clients with as few failed invitations count as supply against a candidate. A refill takes those with the fewest first |
| One suspended or endlessly loading client kept round 1 from starting | Loading clients lost their weight only in an open round | Below `min_updates` ready clients, overdue loads stop counting: half the root of the cohort size per expected load time, whatever they report |

The same mistakes elsewhere:

- A replacement's timeout was a quarter of the round's whole wait, so after a night without clients a faulty one held its index for hours.
  Only the time that its predecessors used counts now.
- The pace of a client that reports none ran from the round's opening, not from its assignment. One late replacement made the period
  120 s instead of 4, and every timeout with it. This kept seed 146 failing after the other fixes.

Not chosen: disregarding all overdue loads at once. A fleet whose links are all slow would get a whole further cohort per load time.
Trusting the load time of the ready clients would let one of them cause the same.

**Tests.** All 300 seeds run at the unchanged limit of 1,000 periods. Of 1,500 seeds the median takes 24 periods and the longest 388.
`test_faulty_clients.py` and three new tests of `test_round_machine.py` failed before the fix, on their deadlines and time limits.

**Original scripts.** All three pass, also with `--silent`, `--obey`, `--loading` and `--ten`.

**Cost.** If a first load takes twelve times as long as expected, a cohort of 400 gets under 10% more invitations, and a small one relatively more.
With the fixes of C9, the fleet model shows no change beyond its noise (24 seeds, with standard errors over the seeds):

| Fleets | `effective_ratio` before | after | `counted_work` before | after |
|---|---|---|---|---|
| `heavy_tails` | 1.013 ± 0.010 | 1.016 | 0.946 ± 0.002 | 0.946 |
| `short_windows` | 1.025 ± 0.001 | 1.025 | 0.999 | 0.999 |
| random | 1.119 ± 0.044 | 1.114 | 0.964 ± 0.009 | 0.965 |

With 6 seeds, `uniform`, `realistic`, `hard_fleet`, `slow_uplinks`, `few_online` and `faults` differ by at most 0.002 in either figure.
