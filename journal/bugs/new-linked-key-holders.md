# A linked `key-holders` directory hid that the operator holds the keys

**Found by** a model tester, by reading. With `cluster/key-holders` as a symbolic link, the next `cluster renew` removed the warning from the privacy statement of new jobs.

**Cause.** Only the resolved path was searched for an enclosing cluster.

**Fix.** The path as given is searched too. A command that names the link's target cannot see the link, so the cluster's own nodes also record that it has the directory, and the leader believes either side.

**Test.** `operator_holds_the_keys_of_a_linked_key_holder_directory`, with a renewal through each path. Both got false without the fix.

**Cost.** `operator_holds_keys` in the `node.toml` of coordinators and aggregators.
