# `token revoke` of the caller's own subject failed beside a silent aggregator

**Found by** a model tester of [revocations](B5-revoked-tokens.md), by reading. The command exited with "is revoked" before that aggregator's lease had ended.

**Cause.** The client repeats its request while an aggregator is awaited, and the repetition got 401.

**Fix.** The [one request](B5-revoked-tokens.md) now lasts until the revocation is in force, so the client repeats nothing.

**Test.** `revocation_of_the_caller_s_subject_outlasts_the_lease_of_a_silent_aggregator`: `UnauthenticatedError` without the fix. It asks that aggregator, where it once measured the client's fixed wait.

**Cost.** If the leader fails during that wait, the command reports 401, although the revocation is committed.
