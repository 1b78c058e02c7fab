# Revoking a whole token revoked nothing, and published it

**Found by** a model tester of the operator's tools. `token revoke token:eyJ...` printed "Revoked", the token kept working, and every viewer could read it in the audit log.

**Cause.** Any printable text passed as an id.

**Fix.** The client and the leader refuse an entry that contains a token, and name its id and subject.

**Test.** `revocation_of_a_whole_token_is_refused_and_names_its_id` fails without the fix. The tester's script passes.

**Cost.** None.
