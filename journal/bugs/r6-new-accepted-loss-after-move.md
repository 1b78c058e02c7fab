# new: after a move to a new cluster, the issuer needed `lost_revocation_count` again

**Found by** a model tester, as a lead without a script. The test below reproduced it: the new cluster's issuer reported the same lost revocations of 0.5.0, and served nobody.

**Cause.** The evidence of the loss, a `before:` entry, is in the replicated lists, which move. Its acceptance was only in the former `issuer.toml`.

**Fix.** The issuer adds one placeholder to the lists for each accepted loss, before it serves: `device:#HASH` with the hashes 0, 1 and so on. A union makes that idempotent, and it adds no more than are lost.
An entry of a new kind would have needed a wider permission for the issuer's token. The message now names the setting's value in place of an increment, which would be wrong in a new `issuer.toml`.

**Test.** `test_accepted_loss_of_revocations_outlasts_a_move_to_a_new_cluster` in `tests/issuer/test_revocation_sequences.py`.

**Cost.** Lowering the setting no longer withdraws an acceptance. The lists show the placeholders, and `issuer status` does not count them.
One device in 2^40 has a hash that is taken for a placeholder. The nodes still refuse it once it is revoked.
