# A round stayed open while its clients reached only a full aggregator

**Found by** a model tester of the aggregators. One of two small spools was full, and the other aggregator answered the leader but no client.
The round also stayed open if every live aggregator was draining.

**Cause.** The leader requested a [merge](C4-oldest-round-without-space.md) only if every accepting aggregator was full. It cannot see which ones the clients reach.

**Fix.** Once the oldest round is past its deadline and below `min_updates`, every full aggregator merges, draining or not.
The client is unchanged. It records a refusal and a timeout alike, but then tries the aggregator that failed longest ago, so it returns to the full one.

**Test.** `tests/deterministic/test_full_spools.py`: without the fix, the plain and the masked job do not reach version 3 in 300 s.
On real processes, with spools for 3 of 6 updates, a masked job committed nothing in 90 s, and now commits 3 versions in 9 s.

**Cost.** Such a round ends after its deadline. A round that is late for another reason may merge needlessly.
