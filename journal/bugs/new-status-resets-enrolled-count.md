# `key-holder status` reset the enrolled count after the loss of the registry

**Found by** a model tester of the key holders' fixes. After a corrupt `enrolled.sqlite` was moved away, the count fell from 99 to 0, and a job was planned for 10 clients.

**Cause.** The fix that records the leader's revocations created an empty registry, and wrote its count to every `node.toml`.

**Fix.** A registry without clients leaves those files unchanged.

**Test.** `test_status_keeps_the_enrolled_count_after_the_registry_is_lost` fails without the fix. The tester's script passes.

**Cost.** None.
