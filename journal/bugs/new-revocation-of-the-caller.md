# `token revoke` of the caller's own subject failed beside a silent aggregator

**Found by** a model tester of [revocations](B5-revoked-tokens.md), by reading. The command exited with "is revoked" before that aggregator's lease had ended.

**Cause.** The client repeats its request while an aggregator is awaited, and the repetition got 401.

**Fix.** After such a 401 the client waits for the longest lease, and succeeds.

**Test.** `revocation_of_the_caller_s_subject_outlasts_the_lease_of_a_silent_aggregator`: `UnauthenticatedError` without the fix. **Cost.** That command takes 45 s.
