# C3: a revoked viewer read the issuer's status and metrics

**Found by** a model tester, with `access/issuer_admits_revoked_viewer`.

**Cause.** The issuer's verifier had no revocations.

**Fix.** For each request of a viewer, the issuer asks a node with a lease of the party that issued the token. A copy of the list would have needed a lease of its own, for which
every revocation waits. Without an answer in 3 s it replies 503, or with `?fallback=health` only its health, unless it has already seen the token revoked. Devices, health checks
and the tokens of `fedlap issuer` commands need no answer. The cluster's operator and submitter tokens still get 401: an operator's would open the issuer's revocation route.

**Tests.** `tests/issuer/test_viewers.py`. The script passes.

**Cost.** One request to a node per scrape. The issuer's counts are missing while that party has no leader.
