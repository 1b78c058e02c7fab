# Comparing with Flower

**Problem.** Two claims need a peer under equal conditions: shorter rounds, and less server CPU per update.

| Decision | Alternative | Reason |
|---|---|---|
| Flower's clients run behind `simulation.shaping`, one namespace each | Several clients per namespace, as fedlap's phones | The shaper selects a link by source address, and gRPC cannot bind one |
| The link rate is raised by 1514 / 1448 | `transfer_ratio = 1` | The shaper counts headers. Flower would pay 4.6% more on two transfers, and fedlap would hide it |
| The slope between two cohorts | CPU divided by updates | With 8 clients most of fedlap's CPU is the commit, which does not grow with the cohort. The intercept is printed too |
| Different cohorts for the two systems | Equal ones | Flower took 35 s a round with 4 clients and 5.7 GB. A difference of 2 updates is under 1 s of fedlap's 19 s a round |
| Flower's block holds values near 0.5 | Weights of deviation 0.02 | A precaution, not measured: weighting would make some subnormal, which could slow Flower unfairly |
| The period runs overlap Flower's cost runs | One run at a time | The cost runs alone took 286 s on a saturated machine |

## Trial runs

One run each, on a saturated machine (load 30 to 79 on 32 cores, more system time than user time). They checked the
harness; `docs/performance.md` has the figures to quote.

| System | Block | Clients | Counted per round | Period / T | CPU s per round | Memory of all servers |
|---|---|---|---|---|---|---|
| Flower | 4 MB | 8 | 8 | 3.167 | 2.47 | 517 MB |
| fedlap | 4 MB | 8 | 8 | 1.000 | 1.42 | 1,272 MB |
| Flower | 200 MB | 2 | 2 | | 14.3 | 3,300 MB |
| Flower | 200 MB | 4 | 4 | | 25.0 | 5,724 MB |
| fedlap | 200 MB | 8 | 8 | | 18.7 | 3,610 MB |
| fedlap | 200 MB | 24 | 22 | | 24.5 | 3,679 MB |

The slopes are 5.4 s and 1,212 MB per added update for Flower, and 0.42 s and 5 MB for fedlap. The two lines cross at
about 2.4 clients. Two of fedlap's 24 updates a round missed their deadline, and their cost is in its slope.
