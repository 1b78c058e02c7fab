# The service sets the check-in rate

## Problem

An idle client returned after at most 1,200 s, so a million sent about 1,700 check-ins a second, and the leader got each.
A failed check-in made a client ask every server, with a backoff from 0.1 s. Each background task began with a check-in at a coordinator.

## Design

- **Slots.** Each aggregator has two slot schedules per running job (clients with and without a contribution), at the job's demand, open only to eligible clients.
  A reserve schedule is open to all. A client gets the earliest slot, up to six hours ahead.
- **The reserve** is 25 check-ins a second, or 100 without a running job. A waiting client cannot be recalled, so the reserve decides how soon a new job meets clients.
  Beside a running job, an eligible client's reserve slot is at least 300 s away. With 60 s, a fleet of 1,000 sent over 7 a second for a demand of 5.
- **Reports.** The leader hears of an idle client if it is in the fleet sample, or if a job for which it is eligible has a token: four times the demand, after a burst of four cohorts.
- **Tasks.** The client stores a time that is over 120 s away. Otherwise task starts, which grow with the fleet, would set the rate.
  Shorter times are not stored, so a developer's restarted client checks in at once.
- **Outages.** After a failure an idle client waits 1 to 1.5 of its last intervals, and then asks the next server.
  Asking the next server at once would multiply the requests of a short outage by the number of servers. The price: while a third of the aggregators is dead, a third of the slots is lost.

In `tests/aggregator/test_idle_clients.py` one aggregator with a demand of 5 a second gets at most 31 a second from 30,000 clients, and from 150,000.

The reserve was [later raised](allocator.md#a-new-jobs-first-clients).

## What failed

A schedule drops its backlog when few clients arrive, so that a vanished fleet delays nobody. The reserve's minimum wait looked like that:
after a storm the backlog was dropped and handed out again, and the rates were 42 and 68 a second. Beside a running job the reserve now tolerates a low arrival rate.

## Limits

A new job meets its eligible clients at their share of the total rate, and keeps them on its own schedule from then on. By calculation, with six aggregators and a million
clients, 400 take 27 s at a share of 10%, and 45 minutes at 0.1%. A reserve per combination of attributes would shorten that, but their number is unbounded. It is not built.
A client that has never had a reply knows no interval, and retries with a backoff of up to 60 s.
