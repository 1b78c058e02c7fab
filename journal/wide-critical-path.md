# What delays a round of 2,200 phones

## Problem

In `wide.toml` a round's transfers must fit into the 12 s of the next round's training. The links need 3.3 s for
the upload and 2.3 s for the patch, but the cycle from the end of training to the installed version took 11.5 s
or more. Any noise then delayed training. The timeline of single phones located the losses; the CPU profiles did not.

Unless stated otherwise, figures are single runs on a 32-core machine at a load average of 35-85, so the
gain of each change alone is only indicative.

## Findings, in order

| Evidence | Cause | Change |
|---|---|---|
| 10% of all samples were interrupts between CPUs | Packet steering by flow | One CPU per worker ([link-shaping.md](link-shaping.md)) |
| Three workers held 218-264 cohort members, the others 42-103, and their transfers ended 2-4 s later | Shaping took 80 s, and the phones of the last workers were arriving when the job started | Shape all links, start all workers, wait for the arrivals, then submit |
| Workers woke for each packet, and 10 of 11 packets complete no TLS record | No low-water mark on downloads | `SO_RCVLOWAT` in the client. Not measured alone |
| The *fastest* download ended 3.3 s after the announcement, although it needs 2.3 s | The aggregators' requests for the manifest and the patch queued behind 3,400 held check-ins | See below |
| 99% of the uploads ended 1.2-2.6 s before the announcement | The seal waited for uploads that had restarted at another aggregator | Seal at 99% if the round has `clients_per_round` updates. Discarded work rose from 0.2% to 0.7-0.8% |
| Garbage collection was 10% of the leader's samples | Held check-ins survive the young generations | `gc.freeze` and a threshold of 10,000. Not measured alone |

## Ordering the announcement

| Option | Fastest download ends | 95% of the phones have seen the announcement |
|---|---|---|
| Answer all check-ins in one iteration of the event loop | 3.3-3.4 s | 0.3-0.4 s |
| 32 answers per iteration | 2.4 s | 1.4-4.0 s |
| **Wait until the aggregators report the view, then 1,024 per iteration** | 5% of installs by 2.6-2.8 s | 0.5-0.9 s |

Small slices were the first guess, and lost: the first phones' next check-ins and new handshakes share every
iteration with the remaining answers. The wait is bounded by 50 microseconds per invited client.

## All changes together

An otherwise idle 32-core machine, old and new code alternately:
`fedlap simulate benchmarks/scenarios/wide.toml --set rounds=5 --set fleet.population=8000`.
Five rounds include the last round's transfers in full, so their ratio cannot fall below about 1.10.

| | Before | After |
|---|---|---|
| `effective_ratio` | 2.093, 1.181, 1.199 | 1.148, 1.146, 1.145 |
| End of training to the median install, round 1 | 34.2, 11.5, 13.0 s | 9.4, 9.3, 9.6 s |
| CPU seconds of the fleet | 1,224, 698, 747 | 544, 574, 577 |
| CPU seconds of the aggregators | 298, 183, 193 | 157, 167, 165 |

The host withheld 440 CPU seconds during the first old run, so that run shows the collapse under overload and
not the old code's usual speed.

## Two figures that were too low

- `commit_seconds` came from the leader's round summary. The summary is part of the replicated record, so it ends
  before the replication. The report now adds the time until the first phone sees the announcement: 0.25-0.27 s
  instead of 0.13 s in `wide.toml`, and 5.2 s instead of 3.4 s in `large_blocks.toml`.
- An upload that completed during the seal moved the start of that interval. It is now taken when the seal starts.

## Coverage

The first run of all 30 rounds had a `coverage` of 0.27. In rounds 6 to 12, 218-291 of the 314 new members
of a cohort were former members. Released members ask again in one burst, just when the rotation has new credit.
They fill the window of 32 candidates, so its lower quartile of contributed rounds is their own.

Refusing a client that was invited until now, unless the job is short of clients, gave this in single full runs:

| | Before | After |
|---|---|---|
| `coverage` (goal 0.40) | 0.267 | 0.399 |
| `effective_ratio` (goal 1.05) | 1.033 | 1.037 |
| Commit p99 (goal 1.0 s) | 2.36 s, without replication | 1.03 s |
| Former members that rejoin in a round | up to 291 | up to 36 |

The second run also has the change that starts a tenure at the first assignment. From round 12 on it gained about
190 new members a round instead of 314. The limit on clients that catch up at once is the likely cause, since a
catch-up grows with the version; that was not tested. The run alone raises the load average to about 40.
