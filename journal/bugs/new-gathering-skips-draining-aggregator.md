# A plain round never closed if its clients shared only a draining aggregator

**Found by** a model tester of access, with two JavaScript clients: no version in 90 s.

**Cause.** A round that gathers its updates never chose a draining aggregator while another was live, although clients fall back to one.

**Fix.** It tries the draining ones after the others.

**The same mistake elsewhere.** The Python client never uploaded to a draining aggregator while another was listed, contrary to the protocol. It also left one after
every check-in for an aggregator that it could not reach, so the leader took it for absent; a random schedule of the simulation found that. It now uses a draining one when the others have failed.
The JavaScript client's check-ins had the same mistake, and now stay at any listed aggregator that answers (`tests/javascript/faults.test.mjs`).

**Tests.** Two tests of draining aggregators in `tests/deterministic/test_plain_sums.py` fail without the client's fixes. `tests/coordinator/test_gathering.py` fails without the fix. The original script passes.

**Cost.** Such a round can send updates to a draining aggregator, and so can a client after failures elsewhere.
