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

**Still open.** If a client's update goes elsewhere than planned, and the round has exactly `min_updates`, the version is committed and shows that update. It is
an exact mean, so the only alternative is a round that does not close. `a_plain_round_of_exactly_min_updates_exposes_no_update` is marked as expected to fail.

**Tests.** `tests/coordinator/test_routing.py`, and one test each in `test_submission.py`, `test_selection.py` and `tests/aggregator/test_sum_privacy.py`. On 4d3e2e4
every round had a part of one update, and the reducer returned the doubled update.

**Original scripts.** Both pass. The correlation fell from 0.993 to 0.676, which is that of a sum of two.

**Cost.** Plain cohorts of two or three may use one aggregator only. An omitted update is wasted.
