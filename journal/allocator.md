# Jobs release clients, and none takes them

## Problem

The allocator of 5ec8c67f let a starved job take clients from another, and guessed from the clients' reports whether a job was slow or hung.
A silent client stopped counting for its job, so slowness created a claim. [Three rounds of fixes](bugs/r6-G2-leases.md) gave it eight rank classes and 806 lines, and it still had ten tests with expected failures.
A model reviewer found that a healthy job fell below its minimum in 57 of 300 seeds. At full size it moved phones in mid-round although 200,000 were online.

## Design

[The coordinator's README](../src/fedlap/coordinator/README.md#scarce-clients) has the rules. `allocation/rules.py` decides from counts, `job_share.py` has the three states and their timeouts, and `allocator.py` routes the reports.

The reviewer's prototype had ten rules. It protected the healthy job, but three liveness properties failed in 17 of 81 seeds. These parts differ from it:

| Prototype | Here | Reason |
|---|---|---|
| A job waits until idle clients and surplus cover its minimum | A new job runs at once, and waits only after 30 s without a way to its minimum | No node knows how many eligible idle clients are online |
| Every client that failed counts against the job for ever | Stalled clients count until the commit timeout. The next attempt avoids them | Otherwise a job whose first clients fail can never try others. The price: each attempt can hang one more minimum of another job's surplus |
| A load error counts as a failure | It does not | The client declines the job and returns unharmed, so the cost is one download |
| No exchange | A donor invites idle clients that only it can use, which turns its own into a surplus | Narrow eligibility needs it, and so do clients that fail in one job. The donor's minimum never depends on it |
| A timeout releases everything | Only the stalled clients, and those that a running job needs | A job that runs alone, or among idle clients, must not restart a slow load |
| A restarted job claims its share | Only its minimum, until it commits | With several faulty jobs, a viable one waited over 600 s in one deterministic seed. The gain was not measured by itself |
| A fixed timeout | It grows by its first value, unless the job can try other clients in place of a few stalled ones | Any slow step fits eventually |
| A donor releases for every vacancy | Not for what idle clients will fill before a released one could arrive | Otherwise every new job shrinks the others' cohorts, also in a million phones |
| The phone kills its trainer | A client opens no other job until its trainer's call has returned | A custom trainer is an object in the caller's process |

Two first guesses failed the deterministic test in which three of six clients hang in one job, which must finish within 400 s with a timeout of 60 s.
Lengthening the timeout at every expiry needed 540 s for three attempts. Forgetting the failed clients at any commit repeated the search, because an open round had committed with the updates of earlier attempts.
The same test showed that a round without a deadline waited for members that had withdrawn, until its job timed out with enough updates. Such a round is now sealed at once.

## Hung trainers

Opening a job already waited for the unload of the previous one, without a check-in. The hang reached a healthy job only because its *working* clients were taken.
A private job must unload in a fixed time, so its hung client does move on. On real processes it then looked ready in a job without noise, and discarded every update. It now stays in its load there.
In another private job it sends zeros, because anything else would show that a chat made the trainer hang.

## Results

The model in `tests/coordinator/allocation_model.py` now drives the real schedulers, in ticks of 5 s with rounds of 20 s. A third to a half of its jobs are private.
The earlier figures come from the simplified schedulers of 5ec8c67f, so the columns are not the same seeds.

| | 5ec8c67f | Prototype | Now |
|---|---|---|---|
| Beside a slow or hung job, a healthy one falls below its minimum | 57 of 300 | 0 of 300 | 0 of 300, and no period is late by more than a tick |
| Seeds in which a viable job does not finish among failing clients | | 17 of 81 | 0 of 81 in each of the three properties, within 12 hours |

A [later review](changed-tests/review-of-format-7.md) ran 200 seeds, and found three in which a viable job starves. Two remain as expected failures.

With 20 jobs of 4 to 375 clients, priorities from 0.01 to 100 and two thirds of the clients, every job commits, and no period exceeds its training time by 15%.

On real processes, with six clients on a busy host, a healthy job's period stayed at 0.4 to 0.8 s while a job of priority 100 hung two clients, and after its timeout two more.

## What it costs

- `priority` preempts no minimum.
- A new job in a scarce fleet waits for a donor's commit and its one remaining round: up to two periods, and longer while that donor loads.
- A hung job keeps its clients for 600 s, instead of 60 s. That matters only to a job that lacks clients.
- A job whose clients fail only in it needs one timeout and a backoff per attempt. The slowest model seeds take hours, where taking clients needed minutes.
- An upload that advances no longer defers a timeout.

## A new job's first clients

A waiting client cannot be recalled, so a job needs `cohort / (check-in rate x eligible share)` seconds for its first cohort. The allocator had no part in the 32 to 155 s that were measured at full size.
These are the seconds until 2,200 eligible clients have checked in, from the aggregator's real schedule in virtual time, with 200,000 online:

| Reserve | Check-ins a second | All eligible | 20% | 10% | Cores, at 1.25 ms each |
|---|---|---|---|---|---|
| 25 for each of 6 aggregators | 160 | 14 | 82 | 133 | 0.20 |
| 25 for each of 12 | 310 | 8 | 33 | 70 | 0.39 |
| **500 in total** | 510 | 4 | 23 | 42 | 0.64 |

An eligible client's shortest wait fell from 300 to 900 s to 100 to 300 s, because it would have limited 200,000 clients to 333 a second.
With six aggregators the change costs about 7 CPU ms per update at the target's 66 updates a second. Reaching 30 s at a share of 10% would cost 5 more.

Two options were rejected by calculation. Opening round 1 at 1.3 x `min_updates` starts 15 s sooner, and loses 35% of a round of 160 s.
An equal reserve for each combination of attributes helps rare ones, but starves a job for the commonest one once there are hundreds.

## Two deterministic seeds that failed on the way

`test_every_viable_job_finishes_among_random_jobs_and_clients` failed for seed 9 at 234d7d74, and for seed 1 at a7138238: a viable job missed its 600 s beside failing ones.
Fixes of the allocator followed each failure, and all 13 seeds pass at 4752c2d9 with the test unchanged. Neither failure was diagnosed, so a shifted schedule may hide the same starvation that the model shows in 2 of 200 seeds.
