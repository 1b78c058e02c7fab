# D5: a lost aggregator kept its updates, and could compute another

**Found by** a model tester of the aggregators' data path, with `stress/cut_off_aggregator_keeps_updates` and `stress/paused_aggregator_holds_all_updates_but_one`.

**Cause.** Only a leader's view deleted an update. The seal's check of exposed updates saw only the aggregators that answered the freeze.

**Fix.** An aggregator deletes its updates after 100 s without an exchange. The leader keeps what a lost or evicted one last reported, and includes it in the check until that process has ended or restarted, or 110 s have passed.
If the round cannot do without the exposed update and the aggregator still registers, the leader refuses the registration, and it starts afresh.

A shorter timeout was my first plan. On a congested link one exchange can take a minute, so it would have deleted updates again and again.

A new leader at first knew none of this. The leader now sends each aggregator the others' holdings that can be all of a plain selection but one, that is of `min_updates - 1` or more, and the next leader gets them with its first exchange.
Waiting 110 s for every unheard aggregator was rejected, because the loss of one machine with both roles would stop every plain job for that long. The replicated record would need a write per upload.

**Still open.** An update that arrived after the aggregator's last exchange is not included, and neither is one that no other running aggregator has stored. Only the client knows of it, so a fix needs a header that names the update's earlier holders, in every client.
`test_no_version_is_sealed_while_an_aggregator_holds_unreported_updates_of_all_members_but_one` is expected to fail.

**Tests.** `tests/deterministic/test_lost_aggregators.py`. Both scripts pass.

**Cost.** After 100 s without a leader, clients send their updates again. A plain round with no spare update waits up to 110 s if a silent aggregator has all the others, now also after a failover. The exchange has two more fields.

The open case includes a leader that dies within the one exchange in which it passes a holding on. The test of a new leader killed it at a random time within that exchange, and failed with 1 of 8 seeds.
It now kills it 0.1 s after the report, with the same assertions, and passes with seeds 0 to 14.
`test_a_new_leader_seals_no_version_if_its_predecessor_died_while_passing_on_a_holding` withholds that exchange, and is expected to fail. The new leader then knows as little as in the unreported case, so the same header would fix both.

## The leader forgot a holding before its deletion

**Found by** a model tester of the core, with `one_way_cut_keeps_updates` and `unreachable_aggregator_holds_all_updates_but_one`. The second passes now.
The first exits with 2, because it requires a spool file after the failed load and finds none. A copy that tracks all files since the partition passes: none of 37 remained.

| Cause | Fix |
|---|---|
| Only a loaded view closed a round, so an aggregator that could not fetch a log segment kept its updates for 642 s | A view closes the rounds and jobs that it omits before any load. An upload in progress waits for the manifest with its outcome |
| Every request postponed the deletion, also while the leader got only errors or no replies, and its 110 s expired | A request with `needs_fleet_snapshot` postpones nothing. The leader sets that from the loss until the next reply |
| Any error but a timeout counted as the end of the process, including ICMP host-unreachable and the aggregator's own 503 | Only ECONNREFUSED does, with no registration for 2.5 s |
| A registration of another incarnation counted as a restart, even if it was the earlier one. Reading the code showed this | Only a registration after the holding's record does |

**Rejected.** The safe rule forgets a holding only for a new incarnation or after 110 s. A crash would then stop a plain round without a spare update for 110 s. That breaks the promise that a round waits at most two thirds of a period
past its deadline, and the 30 s limit of the `kill` case in `test_no_version_is_sealed_while_a_lost_aggregator_holds_all_its_updates_but_one`.

Timing the deletion from the last reply that the leader acknowledges would not depend on message delays. But it spans two exchanges, which take over 100 s on a congested link.
So the 110 s still assume that a request from before the loss arrives within 10 s of it or never, and that the aggregator's process is not paused at its deletion time.

**Still open.** A firewall that rejects with a TCP reset or ICMP port-unreachable also gives ECONNREFUSED. If it blocks the registrations too, the leader cannot tell it from a crash.
The `ECONNREFUSED` case of `test_no_version_is_sealed_while_connections_to_a_running_holder_fail` is expected to fail.

**Tests.** The last four of `tests/deterministic/test_lost_aggregators.py`.

**Cost.** A plain round with no spare update now also waits up to 110 s if the machine of the aggregator with all the others is down and a router reports that. A restart is noticed up to 1 s later. No message changes.
