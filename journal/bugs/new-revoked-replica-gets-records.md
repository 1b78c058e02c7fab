# A revoked replica that still ran got every record, with the keys of new jobs

**Found by** a model tester of the operator's tools. After `key-holder replace` and its revocation, the old process stayed a follower and stored a later job's private key.

**Cause.** Only requests carried a token. A replica trusted whoever answered at a peer's address with a valid certificate.

**Fix.** A reply carries the replica's token, without a proof. A revoked or unknown machine gets only queries, and its replies are failures. Binding the token to the caller was
rejected: peers do not yet know a replacement's new address. Expiry is ignored, so that a wrong clock cuts no further link.

**A thief at the replacement's address** still got the request whose reply revealed it. A query before every request is no fix: the thief has a valid certificate for the address, so it can relay the replacement's token.
Nor is encrypting records to the peer: even a query carries the sender's token for that address, with which the thief can ask the replacement for its record.
The cause is that a certificate could not be revoked. It now names the node's token id, and a node's HTTP client checks that id before each request. A CRL was rejected, because the authority's key is not on the nodes.

**A certificate of an earlier release** has no id. Taking it for generation 0 would cut off a node that 0.3.0 has replaced. So it gets the id `NODE_ID.legacy`, which `replace` writes into the credentials and prints as a second revocation.

**Closed later** by [machine ids](../machine-ids.md), which replace all of the above and cover the operator's own certificates.

**Test.** `a_revoked_replica_that_still_runs_gets_no_later_record` found the later entry on its disk without the fix. The tester's script passes once it accepts an empty record on that machine.
The thief's cases in `tests/replication/test_peer_identity.py` fail without the certificate's check. They use real TLS.

**Cost.** A header in each reply, and a query before the first other request. Revoking a running replica now takes it out of the majority. Existing nodes need `renew` for a certificate with an id.
