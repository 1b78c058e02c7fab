# A plain round never closed if its clients shared only a draining aggregator

**Found by** a model tester of access, with two JavaScript clients: no version in 90 s.

**Cause.** A round that gathers its updates never chose a draining aggregator while another was live, although clients fall back to one.

**Fix.** It tries the draining ones after the others.

**Tests.** `tests/coordinator/test_gathering.py` fails without the fix. The original script passes.

**Cost.** Such a round can send updates to a draining aggregator, and so delay its drain.
