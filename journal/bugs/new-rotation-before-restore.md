# A certificate rotation before a restore dropped the later revocations

**Found by** a model tester of operations: after the theft of the only coordinator, a rotation and then a restore, a revoked operator got 200 on every node.

**Cause.** Aggregators silently dropped each stored list whose signer was not in `ca.pem`, and the leader would have refused it too.

**Fix.** A node's credentials name the retired authorities. An aggregator keeps and applies their lists. The leader accepts them only while a restored cluster collects
lists, so a retired key together with an aggregator cannot revoke anyone at another time. Both log a list that they ignore. An aggregator that the backup does not know,
and that joins after the collection, therefore applies such a list alone.

**Tests.** The rotated case of `test_a_restore_keeps_the_revocations_that_are_newer_than_the_backup` fails without the fix. The original script passes.

**Cost.** `credentials.toml` has the optional `retired_certificates`. During a restore, whoever has a retired key and a current aggregator can add revocations.
