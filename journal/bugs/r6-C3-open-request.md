# C3: a revoked operator's open request changed the cluster and returned the rotated CDN key

**Found by** a model tester, with `access/revoked_operator_gets_rotated_cdn_key`: the headers arrived before `token revoke`, and the body after `cdn rotate`.

**Cause.** A token was checked once, before the handler read the body.

**Fix.** The verifier knows the open requests of clients and users, and cancels those that a new entry revokes, transfers included. After a late body the check is repeated
with the node's lease. Commits outlast their requests, so `StateStore` and the list's owner also check each transition's actor. The store adds the entries that are committed
but not yet published. A revocation's own request is exempt from the cancellation, so that an operator can still revoke its own token.

**Rejected.** Cancelling every transfer when a lease ends would cut all downloads and uploads in a long failover. So a cut-off aggregator, which has not heard of the revocation,
finishes a transfer that it had admitted. Nodes' open requests are not cancelled either.

**Tests.** `tests/revocations/test_open_requests.py`, whose last test shows both limits as expected failures. The script passes.

**Cost.** One timeout scope per request, and one pass over the open requests per new chunk. Neither was measured.
