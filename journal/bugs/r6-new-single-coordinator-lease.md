# New: a single coordinator stopped renewing its own lease in the simulation

**Found by** a model that ran the deterministic simulation with one coordinator. After about 11 s, every request got "cannot know which tokens are revoked". There is no script.

**Cause.** It is in the product, but needs two equal readings of the monotonic clock, which only the virtual one has shown. A node got its next update when its lease differed from the previous one.
A lease starts at the time of the node's latest reply, so one equal lease stopped the replies, and with them every later change.

**Fix.** The sender compares the number of the renewal.

**Tests.** `tests/deterministic/test_single_coordinator.py`.

**Cost.** A node whose reply takes longer than a renewal can get the same lease twice.
