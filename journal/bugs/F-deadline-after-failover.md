# F: a client without a deadline after a failover

**Found by** a model reviewer of weakened checks. `test_failover.py` permitted one client's first reply from a new leader to lack a deadline.

**Cause.** A plan needed a quorum of usable paces, which the inherited reports do not always hold.

**Fix.** Until it has a quorum, a new leader plans from the replicated block times, as soon as one member is present. That plan has no link rates,
so it is revised when they are measured.

**Tests.** `test_failover.py` permits no missing deadline. `test_a_new_leader_has_deadlines_after_one_inherited_report_which_does_not_set_them`
shows the case in virtual time, and failed before the fix. The strict `test_failover.py` depends on the order of reports: without the fix it
passed 8 runs and failed one under load, whose cause was not examined. With the fix it passed 12 of 12.

**Cost.** The fleet model shows none.
