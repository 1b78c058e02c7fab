# A node with an empty disk admitted a replaced machine's token

**Found by** a model tester of the operator's tools. After the runbook's steps for a stolen coordinator, a wiped node served its token until it heard from a peer.

**Cause.** A node must admit other nodes to get a revocation list, and `cluster replace` wrote the old id only into the key holders' credentials.

**Fix.** Every node's `credentials.toml` has the ids of all earlier generations of its group. They follow from `authority.toml`, so replacements by earlier releases count too.

**Test.** `node_without_revocations_refuses_the_token_of_a_replaced_machine` accepted both old tokens without the fix. The tester's script passes.

**Cost.** One id per replacement in each file.
