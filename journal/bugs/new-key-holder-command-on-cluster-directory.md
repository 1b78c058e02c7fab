# `key-holder revoke` reported success for the cluster's directory

**Found by** a model tester of the operator's tools. With `--directory cluster` instead of `cluster/key-holders`, the command printed "Revoked", and the key holders still admitted the client.

**Cause.** Both directories have an `operator.toml`, and both roles serve the revocation request. Only four commands checked which directory they had.

**Fix.** The `--directory` option itself refuses a cluster's directory, for every `key-holder` command.

**Test.** `test_key_holder_command_refuses_a_cluster_directory` fails without the fix for four commands.

**Cost.** None.
