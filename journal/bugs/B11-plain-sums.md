# B11: a plain job ignored the minimum sum size, and a version showed single updates

**Found by** model testers of stress and of leaks. Under a minimum of 8, a plain job made versions of 2 updates. With 7 of 8 updates at one aggregator, that
aggregator computed the eighth from the version. A lead said that a leader could list one aggregator twice in `source_urls`; a test confirmed it.

**Cause.** Only the planning of masked jobs read the minimum. Nothing looked at how a selection is split. A reducer trusted the leader's URLs.

**Fix.**

- `clients_per_round` and `min_updates` of a plain job keep the minimum. Its submission therefore needs the key holders, if the cluster has them.
- The leader knows the clients' hash. For a cohort of up to 64 it changes one aggregator's weight until none gets all updates but one.
- If that still happens, the selection omits the update, while `min_updates` remain. Omission alone would drop the same client from every round, and cannot
  help a round that needs all its updates.
- A partial sum carries its sender's token, bound to the reducer. Refusing equal URLs would not stop an alias, or a server of the leader's own.

**A round of exactly `min_updates`** could not omit the update, and showed it when a client's upload went elsewhere than planned. Such a seal now fails. The round waits a stall timeout
for its other members, and then has its clients send their updates to one aggregator. Each aggregator is tried in turn, with growing pauses, because a client may reach only one.
A first attempt dropped the other aggregators' updates at once. A tester's script showed that this lost the update of a client that had left, so copies now stay until one aggregator has `min_updates`.

**What no fix can do.** The version is the exact mean, so an aggregator that has read all updates but one learns the last. With no further client, the round can only stay open or
let one aggregator receive them all, as the weights could have done at first. Gathering thus keeps the rule that only a receiver reads an update, but a second aggregator
receives it. An aggregator that secretly keeps what it dropped, or lost in a restart, can still compute one. In a round of two, only sending both updates to both would prevent that, which hides nothing.

**Tests.** `tests/coordinator/test_routing.py`, and one test each in `test_submission.py`, `test_selection.py` and `tests/aggregator/test_sum_privacy.py`. On 4d3e2e4
every round had a part of one update, and the reducer returned the doubled update. In the five cases of cut links in `tests/deterministic/test_plain_sums.py`, 47fad43 fails.
The data of `a_retry_on_two_aggregators_is_counted_once` was such an exposure, and got a third client.

**Original scripts.** Both pass. The correlation fell from 0.993 to 0.676, which is that of a sum of two.

**Cost.** Plain cohorts of two or three may use one aggregator only. An omitted update is wasted. A gathered round repeats uploads, and stays open while its clients
share no aggregator and no other client joins. Aggregators have a new endpoint.
