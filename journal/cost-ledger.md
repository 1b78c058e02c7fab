# The cost ledger: a set of releases, on disk

## Problems

- **Missing evidence counted as nothing spent.** A continuation stated a joint epsilon if its account had any cost at all. With the first of two jobs merged, it stated 8 while a client was at 10.18.
  A job of 0.2.0 stated 8 although that release never recorded that its model was an export.
- **The leader loaded every client's costs on its event loop,** from JSON into dictionaries. Three jobs of 10 million clients gave 41 elections in 360 s.
- A job's costs were one mutable total, so `merge` needed version vectors, fingerprints and relayed costs to tell a lagging copy from a branch.
- Computing one job's limit read every other job's descriptor, so one corrupt descriptor blocked them all.

## A set of entries

Each release adds one immutable entry: the digest of its selection, a random nonce, the previous release, and a row for each subject that was charged in the round.
A merge is the union. A charge is computed once, at the verdict, and stored with the envelope; the account is in the key's record. So no other job reads the descriptor, and a later norm per update changes only the price.

Two rules turn the set into costs. Both depend on the set alone, and not on the order of merges.

| Rule | Reason |
|---|---|
| A release counts once for each branch that continues it | My first design counted each release once, which undercounts. A round's cost includes the later passes that cancel its noise, a share of ρ² at correlation ρ, and each branch has its own |
| A round that was open when its key was deleted counts only until a release of it is known | Otherwise a lagging directory adds the open rounds again |

At a key's deletion the latest cohorts are charged for all open rounds, because a client pays before it uploads. Release 0.4.0 kept that estimate in a second table, which only plans read.

## When a model has an epsilon

The coordinator computes the selection digest of the origin's last version from its own contributor list, and asks whether the ledger has it. A release implies the earlier ones.
A job's record keeps the digests on which its statement rests, so the check needs no expired job. The key holders check them again when they register the key,
and the key and the ledger are in one record, so no later loss can separate the two. A round number would not do: after a rollback the ledger can have another selection for it.

Older records have only each client's total per job. For those the coordinator recomputes each client's cost from all contributor lists, and the totals must cover every one.
Comparing the sum over clients was rejected: updates that were charged and not counted would hide several missing rounds.

`verify` is offline, and no earlier release recorded this check. So stored continuations lose their epsilon, including the correct ones. Checking them at the upgrade would have made `job status`
and `verify` disagree.

One case of the former known issues cannot be told apart: two branches that 0.3.0 ended with equal costs are the same bytes, and count once. A model has only one branch behind it, so its statement holds.
All branches of 0.3.0 also drew the same noise, so their sums are either identical or have an exact difference; counting twice never bounded that.

## Storage

A row is 20 bytes: 64 bits of the subject's hash, the entry's index and the cost. Colliding subjects share a budget, which only overcounts; among 10 million the chance of any pair is 3e-6.
Rows are in sorted runs, which are ordinary replicated blobs. A release writes one run of its cohort. The leader merges the latest runs in the background when they reach a quarter of the one before,
copies the result to a majority, and only then takes the lock. A run has a CRC-32 for each bucket of 64 to 128 rows, so a lookup verifies what it reads without hashing 600 MB.

None of the alternatives was built.

| Option | Why not |
|---|---|
| SQLite on each replica, derived from the log | It has no checksums, so a flipped bit lowers a cost silently. An empty disk must rebuild it before it may lead, and an uncommitted record must be undone |
| NumPy arrays in every replica's memory | 160 MB per account of 10 million clients, and a start reads the whole history |
| One blob per page of a hash table | A cohort touches a page per client, so a release would write thousands of blobs |
| Fixed shards, of which each release rewrites a few | With a bounded tail, a release writes in proportion to the fleet |

[The earlier design](key-holder-records.md) rejected merged runs for their spikes. That assumed that the merge is part of a commit.

## Measurements

`python -m benchmarks.cost_ledger --subjects N`: three key holders and their load on three cores, with a machine load near 30. Each of three jobs has charged N clients.
The 1M columns are one run each, the new one with 2,600 updates a round instead of 8,450. The last column is two runs.

| | 0.4.0, 1M | Runs, 1M | Runs, 10M |
|---|---|---|---|
| From the leader's kill to the next verdict | 6.3-7.6 s | 0.8-1.2 s | 0.9-1.4 s |
| Longest stall of an event loop | 1.19 s | 0.03 s | 0.12 s, in a round |
| Peak RSS | 763 MB | 258 MB | 310 MB; 225 MB after a start |
| Costs for a plan | 3.2 s | 0.07 s | 0.11 s, from a sample that counted 0.4% too many |
| First start, with the migration | | 7.8 s | 63-68 s |
| Merge of a fourth job; compaction of all 40M rows | | | 18 s; 7.7 s |

With 100,000 entries in memory, a new leader loads them in 0.6 s, and the next release writes 8 kB besides its rows.

The last verdict of 8,450 updates now comes 2.3 to 5.2 s after the deadline, instead of 1.4 s. I blamed the lookups, and planned a cache. But with the pricing stubbed out, 4,000 updates took
0.99 s against 1.04 s (means of eight rounds, alternating, on a small ledger). Pricing takes 11 µs for a new subject and 40 µs for one with 30 rows. An envelope's check takes 108 µs instead of 45,
because the benchmark's updates used to have no tags. The cache was not built.
