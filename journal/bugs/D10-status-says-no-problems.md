# D10: `cluster status` said "No problems" while nothing was stored or committed

**Found by** model testers of the operator's tools. A follower with a full disk fell 185 records behind, and a rolling restart that trusted
the exit status halted the service. Jobs that were halted by a full spool, a slow start or a damaged file looked healthy. A single coordinator
with a full disk was told to check etcd.

**Cause.** The diagnosis knew only a list of causes, and never asked for the result: whether the job commits, and whether a replica stores.

**Fix.** Two checks need no known cause, and the others add one.

- The leader measures the time since the job's start, commit or resumption (`coordinator/progress.py`). A successor takes it from the record and
  the audit log, so failing leaders do not hide a stall. The dashboard uses the same diagnosis.
- The leader times how long each follower lacks a committed record, from the heartbeats' answers.
- A replica in any role reports its latest failed write, and its disk probe also reports a full disk while nothing is written.
- An aggregator probes its disk, and reports when its own requests reach no coordinator.

A job that lacks clients, or is paused for its owner, gets a notice and exit status 0. Otherwise a fleet that trains only at night would block every
rolling restart by day. The price: a fault that keeps clients from every aggregator is a notice too.

**Tests.** `tests/deterministic/test_status.py` and `tests/operations/test_diagnosis.py`. Before the fix the lists of problems were empty, or had
only `key_holder_no_leader`. `test_partial_failures.py` now also accepts `aggregator_cut_off` for a cut aggregator, where it had depended on the schedule.

**Original scripts.** `status_hides_full_follower` passes, also with `--aggregator`.

**Cost.** New optional fields in the statuses, and one byte written by each aggregator every 2 s. No stored format changes.

At first a round that waited for one slow client, while the others had delivered, was a problem. A rolling restart, which waits for exit status 0, then never went on, as a script of
[another bug](B2-range-check-key.md) showed. It is now a notice: `a_round_that_awaits_some_clients_while_others_deliver_does_not_stop_a_rolling_restart`.

An eviction hid `aggregator_cut_off`, so the report of one fault depended on whether the aggregator had happened to block a seal, and `cut_outgoing` of `test_partial_failures.py` failed on some commits. Both are now reported.
