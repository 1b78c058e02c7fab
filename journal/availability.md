# Cohorts from a forecast of each client's time

**Problem.** Android ends a task after 3.65 rounds. The leader learned of each end afterwards, so rounds fell below `min_updates` and were extended.
Separately, it shortened the period by releasing slow processors early, so the slowest quarter trained 15% of the steps.

## Design

In both cases a client gets a round for which it has too little time. `scheduling/forecast.py` replays each invited client's open rounds from its pace, links and task end.

| Quantity | Definition | Use |
|---|---|---|
| Fit | Its steps in the next round / those that it would train if it were idle and had no task end | The best fits form the cohort. A slow processor skips a round, and then has the whole window of the next |
| Capacity | The share of rounds that it can serve, from the first that a new invitation could fill | The leader invites until the capacities cover a cohort, and the deficit raises the demand for check-ins |

The number of standby clients therefore follows from the fleet. The penalty for slow processors is gone, and one rule that fills the newest cohort replaces the special case for round 2.
Before the period is known, round 1 takes the longest tasks of three cohorts, and round 2 is filled after the first reports.

## Fleet model

Each cell is `effective_ratio` / `counted_work` / `slow_compute_share`. The first row is the mean of two seeds, and the others have one.
"Large" has 200 of 20,000 clients, charging windows and default uploads.

| Change, cumulative | `short_tasks` | Large | `realistic` | `hard_fleet` | `heavy_tails` |
|---|---|---|---|---|---|
| Before | 2.74 / 0.86 / 0.19 | 1.01 / 0.98 / 0.15 | 1.04 / 0.96 / 0.14 | 1.13 / 0.97 / 0.13 | 1.02 / 0.95 / 0.08 |
| The forecast, without the penalty | 0.98 / 1.00 / 0.19 | 1.06 / 1.00 / 0.22 | 1.09 / 0.98 / 0.20 | 1.24 / 0.97 / 0.23 | 1.60 / 1.00 / 0.21 |
| The plan gives slow clients the window, less the preferred upload | 0.93 / 1.00 / 0.18 | 0.99 / 1.00 / 0.20 | 1.09 / 0.98 / 0.19 | 1.22 / 0.97 / 0.22 | 1.37 / 0.99 / 0.19 |
| Less the smallest upload instead | 0.92 / 1.00 / 0.17 | 1.00 / 1.00 / 0.22 | 1.04 / 0.94 / 0.18 | 1.16 / 0.94 / 0.21 | 1.37 / 0.99 / 0.21 |
| Less their mean; 100 rounds from here on | | 0.98 / 1.00 / 0.21 | 1.07 / 0.95 / 0.18 | 1.16 / 0.96 / 0.20 | 1.15 / 0.98 / 0.15 |
| **The plan samples the cohort, not all invited clients** | | 0.95 / 1.00 / 0.21 | 1.06 / 0.95 / 0.17 | 1.16 / 0.96 / 0.21 | 0.99 / 0.93 / 0.13 |
| Rejected: half of the cohort must finish, not 40% | | 1.02 / 1.00 / 0.22 | 1.08 / 0.96 / 0.18 | 1.15 / 0.96 / 0.21 | 1.11 / 0.97 / 0.15 |

With default uploads, fairness costs no time, but 15% more invited time per update. With 4-bit uploads on slow links a skipped round gains little, and `hard_fleet` pays about 0.03.
A ratio below 1 means that more clients train at once. Charging replacements to the catch-up budget saved at most 5% of the downloads, and is not shipped.

## Real processes

40 rounds of `short_tasks`, in one run: ratio 0.958, `counted_work` 0.996, `discarded_work` 0.048, 9.1 client-seconds per update, slow links 0.24, slow processors 0.19.

Whole scenarios ran only on an overloaded machine, three at once, with a median commit of 1.0 to 1.2 s instead of about 0.2 s, and without the old scheduler beside them:
`realistic` 1.62, `hard_fleet` 1.56 and `faults` 1.20, with slow processors at 0.20 in the first two. These runs neither show nor exclude a regression.

In the whole `short_tasks`, rounds 67 to 97 took 5.6 s with about 103 updates. [Later runs](scenario-goals.md) found the causes.

## A scarce fleet

A private round divides its sum by `clients_per_round` and has fixed noise. By the [gain rule](gain-prediction.md), the noise costs roughly a quarter of a full round's gain, so a share s of a cohort gains s - 0.25.
`experiments/scarce_fleet.py` scores one modelled day with that formula, for a fleet with charging windows whose minimum is 0.37 cohorts. No training run checks the formula.

| The job waits below | Gain per period | Gain per budget |
|---|---|---|
| A quarter of a cohort | 0.51 | 0.68 |
| **Half** | 0.45 | 0.73 |
| Three quarters | 0.39 | 0.76 |

Waiting above half of a cohort, the default `min_updates`, loses 13% per period to gain 4% per budget. A quarter gains 13% per period and loses 7% per budget, and a run on an earlier
model had the two equal. That does not justify a second threshold: the job shrinks down to `min_updates` with the reason `small_cohort`, and waits below it.

## Replacements

A round that had lost its cohort replaced every member, so up to 2.6 cohorts had an assignment. It now replaces only enough for 1.3 times `min_updates`, which bounds one wave at 1.95.

## Slowdowns that were blamed on fixed work

`uniform` with a fixed cohort measures 1.027, against 1.015 for release 0.4.0. Every fifth round is one step longer, because the emulator charges the [paired evaluation](paired-evaluation.md): that is 1.0%.
The last round's grace and encoding add 0.2%. Clients train for 99.97% of their tenures, so no scheduler can recover it. The fleet model now has both times.

A round that loses no update to a late crash of an aggregator must wait for the slowest resend. At a `link_sigma` of 0.5 that is about 4.5 times the median's 0.12 periods, by calculation.
A delay of 0.15 periods needs a second copy of the slow links' updates, which is not built.
