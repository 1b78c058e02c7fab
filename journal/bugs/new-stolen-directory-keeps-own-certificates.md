# The steps for a stolen directory kept the keys of the operator's own certificates

**Found by** a model tester of access: after all rotations, nodes served with the stolen `key.pem`.

**Cause.** Only the steps for a stolen node mentioned them.

**Fix.** The runbook says it for every theft, and `rotate certificate retire` names those nodes and the steps, also for key holders. No command can replace the keys, because their authority is not the cluster's.

**Tests.** `test_rotation_of_the_certificate_names_the_supplied_keys_that_it_keeps` fails without the fix. The original script does not take the new step, so it still finds the old key.

**Cost.** None.
