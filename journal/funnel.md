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

## Cost

CPU time on one core, best and worst of five, with a sample of a million clients of which a tenth report a failure:

| Work | 3,000 invited clients | 30,000 |
|---|---|---|
| Each refresh of their readiness | 0.07 to 0.11 ms | 0.8 to 3 ms |
| Each commit | 1.6 to 1.9 ms | 57 to 89 ms |
| One job's status | 3 to 10 ms | 45 to 307 ms |
| One funnel | 7 to 11 ms | 52 to 63 ms |

Every `job watch` and dashboard requests the status, so its summary is reused for a second per 1,000 clients: about 0.1% of a core, by calculation.
An aggregator sends the leader the contacts of sampled clients only: 1,947 of a million.

On real servers with 30,000 emulated phones, 40 a round and 6% dropouts, the funnel kept its counts through a killed leader.
Dropouts were 12 to 14% of the rounds' clients, because each counts until its invitation ends. The notice needs 25%.

## Limits

- A reported failure counts until the job hears a success, also while the client is offline.
- A failover can revive a failure that another aggregator saw end, until the client's next check-in.
- Until its first commit, a new leader estimates "counted" from the clients' reports.
- A client with a full disk shows as withdrawn. One that crashed shows as dropped out until its invitation ends, and then as offline.

## Wrong guesses

- At first "counted" outranked every failure. A blocked job then hid the refusals of its last contributors for ever, which two older tests showed.
- A test gave a client another's credential and expected a refusal. It was counted, as intended: the key holders know a client only by its credential, never by the operator's name for it.
  They count and charge each credential once, whoever holds it, and the holder's own ledger still limits its chats. The test now damages the signature.
- A single coordinator seemed to lose its own lease of revocations. That happens only on the virtual clock, where a local renewal takes no time and so equals the previous one. It is [fixed](bugs/r6-new-single-coordinator-lease.md).
