# Without its node directories, the key holders' directory recorded no revocation

**Found by** a model tester of the key holders' fixes, which moved `nodes/key-holder-1` to its host instead of copying it. A new grant had a revoked id, and a replacement accepted the revoked grant.

**Cause.** `record_revocation` recognised the key holders' directory by its node directories.

**Fix.** It reads `key_holder_policy` in `cluster.toml`.

**Test.** `test_revocation_is_recorded_after_the_node_directories_are_moved` fails without the fix.

**Cost.** None.
