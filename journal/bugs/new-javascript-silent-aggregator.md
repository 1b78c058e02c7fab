# The JavaScript client waited two timeouts per update for a silent aggregator

**Found by** a model tester of the core. With the packets to one of two aggregators dropped, four JavaScript clients committed one version in 150 s.

**Cause.** Each update started at the client's preferred aggregator, and gave it two attempts of 26 s. The protocol says to move on after one stall.

**Fix.** The transport remembers a timeout for 10 minutes, or until that server answers. Uploads and downloads try such a server last.

**Test.** `a silent aggregator costs one timeout` in `tests/javascript/faults.test.mjs` fails without the fix. On real processes, 10 versions now take 52 s.

**Cost.** After one timeout, a client ignores that aggregator's weight for up to 10 minutes.
