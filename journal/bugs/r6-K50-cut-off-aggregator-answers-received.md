# K50: a cut-off aggregator answered `received` to a stale update

**Found by** reading, in an earlier round, and listed as a limit without a fix. It has no script.

**Cause.** The aggregator answered from its last view, in which the round was still open.

**Fix.** `received` waits for two exchanges with the leader, the second of which began after the request. Without them in half a stall timeout, the answer is `partial` with the whole
size and a retry time. A 503 was rejected, because every change of leader would then move and repeat uploads. A lease was rejected, because the leader can drop an aggregator before a lease ends.
A client also queries the outcome if the reply that announces the commit does not list its receipt's aggregator.

**Tests.** `tests/aggregator/test_cut_off_uploads.py`. The scripted leader now exchanges messages while an upload waits, as a real one does. Two tests of a change of epoch
announce the new epoch before they expect `received`, and the test of a lost acknowledgement skips an unconfirmed answer.

**Cost.** The answer is held for up to two intervals of the exchanges, each at most 0.25 s. The update counts as early as before.
