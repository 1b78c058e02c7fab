# `key-holder revoke` reported the revocation of an id that no credential has

**Found by** a model tester, by reading. With the id that `token issue` prints, the command said "Revoked", and the client's credential stayed valid.

**Cause.** A credential has its own id, and the command checked only the syntax.

**Fix.** Unless the id is a recorded credential's, a node's or a grant's, the command says so and names `subject:`. It still adds the entry and exits with 0, because credentials of
0.3.0 and the tokens of the key holders' own users are not recorded. `token revoke` cannot check: the cluster records no tokens, and has external issuers.

**Test.** `revocation_of_an_id_that_no_credential_has_is_not_reported_as_a_revocation` got "Revoked" without the fix.

**A node's or a grant's subject,** found by a model tester of operations, also got "Revoked", although `subject:` spares nodes: a replacement has the same name, and so may a client. Both commands still add
the entry for such a client, but exit with 1 and name the command that revokes the node. `subject_of_a_node_or_a_grant_is_not_reported_as_revoked` failed without the fix, and the script passes.

**Cost.** One query of the registry. Revoking a client that has a node's name succeeds with exit status 1.
