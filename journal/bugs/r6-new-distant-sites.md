# Between distant sites, leaders kept resigning and key holders seemed down

**Found by** a model tester of the operator's tools, with `distant_leaders_keep_resigning` and `status_reports_distant_key_holders_down`, from 300 ms of the permitted 500.

**Cause.** A node's new connection takes four round trips, which exceeds several fixed timeouts. A timeout closes its connection, so every retry started with a new one. A round trip of 500 ms was also never recorded as distance.

**Fix.** In a cluster with sites, a request that is abandoned without a reply is followed by one in the background, which leaves an open connection for the next. That covers every timeout above one round trip.
It was not enough: one failed probe of the leader makes it resign before that connection is open, and the script still showed 13 resignations. That probe now allows five measured round trips.
Adding the distance to each timeout would have needed a measurement in about ten places, and would have delayed the detection of failures.

**Tests.** The first two of `tests/transport/test_distant_nodes.py`, and the last of `tests/deterministic/test_sites.py`. Both scripts pass.

**Cost.** One more connection attempt at a time to a silent peer. A backup waits 5 s for a silent peer instead of 3.
