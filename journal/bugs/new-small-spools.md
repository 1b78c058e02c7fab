# Small spools failed many seals, and could get updates that none holds

A model tester's load generator found both, with 6 updates a round, two spools of 60,000 bytes, kills, pauses, cut links and drains. Both are fixed.

## Updates that no spool holds

The leader limited the stripes to what the accepting aggregators can store. While all were draining or evicted the list was empty, which meant "no limit".
Clients still got assignments, and an update is encoded once. Now the spools of all aggregators that answer count in that case, and no spool at all means `min_stripes`.

Reading found three more ways to the same state. A changed limit caused no announcement. An aggregator reported its configured limit instead of its disk's until it had loaded a job.
The JavaScript client ignored `max_stripes`.

## Failed seals

A full aggregator merges updates into its sums, after which it cannot subtract them. If two aggregators merge one client's update, any selection omits one copy.
That seal fails, the aggregator drops all its merged updates, the immediate retry fails for lack of updates, and clients send theirs again, often to the other aggregator. That makes new copies, so the cycle can repeat.

The leader sent a list of duplicates to drop, and the aggregator merged *everything else*, including copies that had arrived since its last status. Those are common:
dropping a duplicate starts a new incarnation, which the leader briefly takes for a lost aggregator, so its clients send their updates to the other one.

The decision now has one owner. The leader names the updates to merge, remembers requests in flight, and orders no merge for a stall timeout after an aggregator is lost or it has taken over.
A selection also prefers a client's merged update to another of that client.

| Seed 70116, 120 s of faults, one run each | Versions | Failed seals | Of those, for a merged update |
|---|---|---|---|
| 0.4.0 | 57 | 26 | 19 |
| The leader names the updates | 56 | 2 | 1, the first attempt of a new leader |
| And waits after a takeover | 57 | 0 | 0 |

I did not see 14 failures in a row, as the tester had; the cycle above has no bound.
An aggregator that is cut off for longer than a stall timeout can still return with a second merged copy, which costs one cycle. Waiting for it would halt the job.
