# The funnel

## Problem

A job's status merged three causes into "policy": a refusing policy, a missing credential and a spent budget. An expired token had no line at all,
and a trainer that crashed or hung in a job without noise left "No problems". Five tables counted failing clients, each in its own way.

## Design

Every client has exactly one reason code per job (`protocol/funnel.py`), and each code belongs to one stage, so the stages always add up.

| Clients | Source | Precision |
|---|---|---|
| Invited, or members of the latest round | The scheduler's table, and each commit's contributors | Exact |
| Reporting a failure | One hash sample per job and reason code | Exact up to 512, so a common cause hides no rare one |
| All others | The fleet's sample of up to 2,048 | About 3% |
| Enrolled, but not seen | The key holders' count less the others | The error of the others |

The samples live on the aggregators too, so a new leader has them after one exchange. The leader sums them only when somebody asks.

The leader infers a crash or a hang from missing check-ins and updates. A client could name its exception, but whether and which one occurs can depend on a chat.
No code says more than participation, which lies outside epsilon anyway.

## Limits

- A reported failure counts until the job hears a success, also while the client is offline.
- A failover can revive a failure that another aggregator saw end, until the client's next check-in.
- Until its first commit, a new leader estimates "counted" from the clients' reports.
- A client with a full disk shows as withdrawn. One that crashed shows as dropped out until its invitation ends, and then as offline.

## Wrong guesses

- A test gave a client another's credential and expected a refusal. It was counted, as intended: the key holders know a client only by its credential, never by the operator's name for it.
  They count and charge each credential once, whoever holds it, and the holder's own ledger still limits its chats. The test now damages the signature.
- A single coordinator seemed to lose its own lease of revocations. That happens only on the virtual clock, where a local renewal takes no time and so equals the previous one.
