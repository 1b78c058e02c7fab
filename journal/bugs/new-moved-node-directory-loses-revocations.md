# Without its node directories, the key holders' directory records no revocation (open)

**Found by** a model tester of the key holders' fixes, which moved `nodes/key-holder-1` to its host instead of copying it. A new grant had a revoked id, and a replacement accepted the revoked grant.

**Cause.** `record_revocation` recognises the key holders' directory by its node directories, not by its topology.

**Fix.** None was attempted.

**Test.** `test_revocation_is_recorded_after_the_node_directories_are_moved` is expected to fail.
