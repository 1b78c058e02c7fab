# One aggregation scheme

## Problem

Until 5ec8c67f a job was masked or plain. The default policy forbade plain jobs, yet most tests of the servers ran them.
Plain jobs also needed their own protections, because an aggregator that holds all updates but one can compute that one from the published version:
routing weights, one-time pads, a record of what lost aggregators hold, and the gathering of a round's updates at one aggregator.
[Those](partial-sum-privacy.md) still left a known issue, two stated limits and three expected failures. A masked job needs none of them.

## Decision

Every job is masked, and a job without noise replaces the plain one. Users lose the cluster without key holders, and weights by example count.

| Commit | Deleted from the servers | Python source | Tests |
|---|---|---|---|
| 4a67371d | Gathering, routing, absent aggregators' holdings, pads, the senders' tokens | +74, -514 | +318, -828 |
| 540c2bf7 | The plain seal, int64 sums, the policy's options, planning for two formats | +68, -236 | +116, -212 |
| b08f1270 | The job keys, planning without key holders, the pause of a continuation that 0.5.0 queued | +102, -186 | +264, -157 |

[The changed tests](changed-tests/plain-jobs-servers.md) are listed separately.

## What stays, and why

| What | Reason |
|---|---|
| `upload_bits` | We took it for a key of plain jobs. It also sets the stripes that a masked job trains, which the case of dense updates needs |
| A cluster directory without key holders | It is the state between `cluster init` and another organisation's grant. Such a cluster refuses every job, and names the command that connects it |
| `allow_plain_updates` in a stored policy | A policy refuses unknown terms, and every stored one has this key. `false` is dropped when it is read. `true` permits nothing, but makes the key holders record that plain jobs may have run, so that no cumulative epsilon omits them |
| The former defaults in job files | `secure_aggregation = true` and `range_check = "full"` still describe the job. Ignoring another value would run a different job than the file states, so that is an error |
| A descriptor without `masking` | Stored plain jobs still export, verify and continue |
| The refusal of check-ins of another format | An earlier client would otherwise get replies that it cannot read, and status could not count it |
| The request that drops updates | Gathering used it, but so does the leader when key holders have lost a selection's envelopes |

## The upgrade

The upgrade cancels a job of format 6 as it cancelled those of formats 1 to 4. `tests/upgrade/release_5ec8c67f.tar.xz` has such a job in the middle of round 4.
We expected the key holders to charge its three unmasked rounds. They charge five, because a client may have paid for either open round; its own ledger has four.
A continuation therefore never plans with budget that a client has spent.

The tests of 0.5.0 found that a coordinator which started beside its authority kept credentials without the fingerprint that format 7 needs, and then refused every job.
The start and `fedlap upgrade` had separate checks for outdated credentials, and now share one.
