# A revoked replica that still ran got every record, with the keys of new jobs

**Found by** a model tester of the operator's tools. After `key-holder replace` and its revocation, the old process stayed a follower and stored a later job's private key.

**Cause.** Only requests carried a token. A replica trusted whoever answered at a peer's address with a valid certificate.

**Fix.** A reply carries the replica's token, without a proof. A revoked or unknown machine gets only queries, and its replies are failures. Binding the token to the caller was
rejected: peers do not yet know a replacement's new address. Expiry is ignored, so that a wrong clock cuts no further link.

**Limit.** A machine that takes over the address of a trusted one gets the request that reveals it. Only the certificate's rotation prevents that, and the runbook
rotates it before jobs are submitted again. A query before every request is no fix: the thief has a valid certificate for the address, so it can relay the query to the replacement and return that reply's token.
Records would have to be encrypted to the peer's own key. `a_revoked_machine_that_takes_over_its_replacements_address_gets_no_record` is expected to fail.

**Test.** `a_revoked_replica_that_still_runs_gets_no_later_record` found the later entry on its disk without the fix. The tester's script passes once it accepts an empty record on that machine.

**Cost.** A header in each reply, and a query before the first other request. Revoking a running replica now takes it out of the majority.
