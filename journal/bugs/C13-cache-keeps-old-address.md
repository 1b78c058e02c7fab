# The download cache kept an aggregator's old address

**Found by** an earlier model review of deployment. The documents told operators to reload nginx.

**Cause.** nginx 1.22 resolves the names of an `upstream` block only at its start.

**Fix.** If no address of the block answers, the request is repeated at an aggregator's name, through a resolver. Using names always, as the load balancer does, would cost a
handshake for each request's authorisation, and the consistent hash. A local listener for each aggregator would keep the hash, but needs ports of its own.

**Test.** `tests/operations/test_load_balancer.py`: `cache_follows_the_aggregators_to_their_new_addresses`. With the earlier file it gets status 500.

**Cost.** None until every address has changed. Then each request opens a connection, until nginx is reloaded.
