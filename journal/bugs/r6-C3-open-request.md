# C3: a revoked operator's open request changed the cluster and returned the rotated CDN key

**Found by** a model tester, with `access/revoked_operator_gets_rotated_cdn_key`: the headers arrived before `token revoke`, and the body after `cdn rotate`.

**Cause.** A token was checked once, before the handler read the body.

**Fix.** The verifier knows the open requests, also those of nodes, and cancels those that a new entry or a later machine revokes, transfers included. After a late body the check is repeated
with the node's lease. Commits outlast their requests, so `StateStore` and the list's owner also check each transition's actor. The store adds the entries that are committed
but not yet published. A revocation's own request is exempt from the cancellation, so that an operator can still revoke its own token.

A cut-off node cannot learn of an entry, so a timer cancels the requests that needed its lease when that ends, which is before the revocation returns. A status request then gets the health fallback.
A key holder checks the caller under the lock of its changes, and a revocation waits for the change that holds that lock.

**Wrong at first.** The first fix left out nodes and cut-off aggregators, to spare the transfers in a long failover. Its expected failure revoked a node by `subject:`, which never applies to nodes, so it could not have passed.

**Tests.** `tests/revocations/test_open_requests.py`. That expected failure is replaced by tests with `token:`, `before:` and a replacement's request, and one of the cut-off aggregator. The script passes.

**Cost.** One timeout scope per request, and one pass over the open requests per new chunk or machine. Neither was measured. A node that has had no leader for its lease, at least 11 s, now also ends open transfers,
which clients resume. It already refused new ones.
