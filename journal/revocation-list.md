# One revocation list with one owner

**Problem.** With a million revocations the coordinators restarted in 108 s, and an aggregator in 89 s. The list was a chain of 15,625 blobs, fetched one by one.
It travelled in three ways: replicas polled each other and got it whole after each change, aggregators got it with the view, and a restore took it back in the exchange's reply.
One more enrolment summarised the whole registry, in 8.4 CPU seconds.

## Design

The leader is the only writer. It cuts the list by position into chunks of 8,192 entries, and the rest into powers of two, so one more entry resends about seven on average.
Every node applies the union of the signed chunks that it has. One request carries the list's chunk ids, missing chunks and a lease, to replicas and aggregators alike.
The reply names the node's chunks. The leader merges any that it does not know, and then lets the node delete it. That one rule is compaction, the return after a restore, and a rotation's new signatures.

| Option | Result |
|---|---|
| Each node keeps the list with the highest sequence number | A restore forks the list, and the highest number then drops one branch's entries. A union has no such case |
| Delete the return from aggregators | A restore would lose later revocations, which the manual promises to keep. Short-lived credentials would allow it |
| The holder of `authority.toml` signs | An operator's token alone could no longer revoke |
| Nodes pull from the leader | An aggregator that only the leader can reach would count as live, and refuse every client |
| Sorted hashes in an array | A tenth of the memory, by calculation, but the key holders need the subjects, and 597 MiB is within the goal |
| 202 and polling | A caller that has revoked itself cannot poll. The reply instead says when the last lease ends, which holds through any failure |

None of these was built.

**Expiry was built, and removed.** A token's id ended with its expiry, and its entry was dropped once the leader's and the caller's clocks agreed on that. On one host those
are one clock: 30 days fast, it readmitted a revoked token for good. A million entries cost only seconds, so all now stay. Short-lived credentials will need an expiry
by uptime, as [keys](key-lifetime.md) have. Commit 28546944 has the removed code and its test.

**Wrong first drafts.** A starting replica signed the entries of its own record, which would have merged another cluster's disk into the list. They now apply only locally, until the first lease.
Comparing logs by their references, so that packing is committed, failed the log's property test.

**Cost.** A dead follower now delays a revocation by up to 11 s instead of 1 s, and a follower without a leader answers 503 where a majority used to suffice.
The source grew by about 300 lines, although it was meant to shrink: the old paths had 671, and expiry, lists of devices, the registry's summary and the copy below are new.

**The [issuer](issuer.md)** later added entries that expire.

## A single key holder

Its disk had the only copy of a program's revocations. The library now records them in the directory beside the profile. For any other caller, each coordinator copies the signed chunks
every 2 s and returns those that the key holder lacks. An operator can withhold them, but cannot forge any. A disk that is lost within those 2 s, or while no coordinator runs, still loses such an entry, like the costs on it.

## Enrolments

The registry keeps a count per expiry, and counts only the changed clients again. Expiries are rounded down by at most 0.4% of the lifetime, which bounds the rows.

## Measurements

[Performance](../docs/performance.md#a-million-revocations) has those of `benchmarks/revocations.py`. Its times for a failover are those of a killed process, not of a silent one.

| On three cores of a busy machine | 0.4.0 | Now |
|---|---|---|
| Restart of three coordinators and an aggregator with 100,000 entries, alternately | 6.4, 5.7, 5.7 s | 2.6, 2.8, 2.9 s |
| Their first start from a restored list in segments of 64 | 16.1, 13.8, 15.0 s | 13.2, 15.5, 15.0 s |
| The same with 1,000,000, once: first start; restart | | 82.5 s; 4.3 s |
| CPU time of an enrolment in the library: empty registry; 1,000,000 clients | | 8-11 ms; 16-26 ms |

The first start still copies the old chain to the empty replicas before the leader can pack it. The enrolment's increase is the summary of a year's distinct expiries, not of clients.
Batches of 1 MiB instead of one chunk per request gained nothing measurable on loopback: an empty aggregator took 3.0 s before, and 2.5-3.2 s after. They are for round trips between sites, which were not measured.
