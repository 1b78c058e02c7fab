# The duration of an outage became the period

**Found by** a model tester of the core. The servers returned after an hour, and some clients restarted with their stored updates. The period rose from 1 s to 3,562 s, and nothing committed for 450 s although enough new clients were online.

**Cause.** A restarted client reports no pace, so the leader took the time from its assignment to its delivery. That time included the outage. The refresh of readiness, and so each refill, waits for an eighth of the period.
An absence of the clients had the same effect, and after a resumption the time was far too short.

**Fix.** A delivery gives no pace if its assignment precedes a failover, a resumption, an outage, or by more than a stall timeout the client's invitation. The tester's script now gets three commits in 19 s, against 18 s in its control.

**Tests.** `stored_updates_of_restarted_clients` and `excludes_an_outage` in `tests/coordinator/test_faulty_clients.py` fail without the fix.

**Cost.** A client that never reports a pace is not measured in the rounds that were open during an interruption.
