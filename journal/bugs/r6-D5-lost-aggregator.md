# D5: a lost aggregator kept its updates, and could compute another

**Found by** a model tester of the aggregators' data path, with `stress/cut_off_aggregator_keeps_updates` and `stress/paused_aggregator_holds_all_updates_but_one`.

**Cause.** Only a leader's view deleted an update. The seal's check of exposed updates saw only the aggregators that answered the freeze.

**Fix.** An aggregator deletes its updates after 100 s without an exchange. The leader keeps what a lost or evicted one last reported, and includes it in the check until that process has ended or restarted, or 110 s have passed.
If the round cannot do without the exposed update and the aggregator still registers, the leader refuses the registration, and it starts afresh.

A shorter timeout was my first plan. On a congested link one exchange can take a minute, so it would have deleted updates again and again.
The leader knows only what was reported to it: an update that arrived after the last exchange, or before a failover, is not included.

**Tests.** `tests/deterministic/test_lost_aggregators.py`. Both scripts pass.

**Cost.** After 100 s without a leader, clients send their updates again. A plain round with no spare update waits up to 110 s if a silent aggregator has all the others.
