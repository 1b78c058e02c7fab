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

## A wider range for Flower

With 2 and 4 clients, two runs on an idle machine gave Flower 1.63 and 3.74 s per added update, and factors of 3.6 and
13.0. Flower's round with 2 clients alone varies from 6.6 to 11.2 CPU seconds, and that noise was divided by only two
added updates. The default is now 2 and 16 clients, which takes 18 GB and about 100 s more.

Idle 32-core AMD EPYC virtual machines. The first run had its own machine. The other six alternated on a second one,
and at the baseline only fedlap ran. Each cell is Flower / fedlap.

| Commit | Period / T, 4 MB | CPU s per round, small cohort | Large cohort | CPU s per added update | Factor | Fixed CPU s per round | MB per added update |
|---|---|---|---|---|---|---|---|
| 633d0f0 | 3.094 / 0.993 | 11.19 / 13.90 | 77.88 / 23.05 | 4.76 / 0.286 | 16.7 | 1.7 / 11.6 | 1,068 / 4 |
| 3a31c82 | 3.090 / 0.996 | 7.17 / 13.69 | 74.30 / 25.40 | 4.80 / 0.366 | 13.1 | -2.4 / 10.8 | 974 / 1 |
| 3a31c82 | 3.074 / 0.995 | 6.64 / 13.65 | 58.66 / 24.38 | 3.72 / 0.335 | 11.1 | -0.8 / 11.0 | 1,025 / 0 |
| 3a31c82 | 3.091 / 0.995 | 6.80 / 15.54 | 60.19 / 25.46 | 3.81 / 0.310 | 12.3 | -0.8 / 13.1 | 967 / 5 |
| 453799e (baseline) | - / 0.997 | - / 22.72 | - / 30.55 | - / 0.245 | | - / 20.8 | - / -5 |
| 453799e | - / 0.998 | - / 15.67 | - / 28.59 | - / 0.404 | | - / 12.4 | - / 40 |
| 453799e | - / 0.997 | - / 16.34 | - / 28.28 | - / 0.373 | | - / 13.4 | - / 39 |

- The goal of 8 holds in every run. Flower's lowest slope over fedlap's highest at 3a31c82 is 10.1.
- The factor does not depend on Flower being overloaded: with 2 clients it already spends 3.3 s or more per update.
- The slope does not separate fedlap's two commits, because one expensive run with 8 clients lowered the baseline's.
  The total with 40 clients does: 24.4-25.5 s against 28.3-30.6 s.
- With 40 clients and T = 6 s, fedlap's period / T was 1.57-1.63 at 3a31c82 and 1.49 at the baseline. I did not look for the cause.
