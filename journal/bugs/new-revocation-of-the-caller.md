# `token revoke` of the caller's own subject failed beside a silent aggregator

**Found by** a model tester of [revocations](B5-revoked-tokens.md), by reading. The command exited with "is revoked" before that aggregator's lease had ended.

**Cause.** The client repeats its request while an aggregator is awaited, and the repetition got 401.

**Fix.** The [one request](B5-revoked-tokens.md) now lasts until the revocation is in force, so the client repeats nothing.

**Test.** `revocation_of_the_caller_s_subject_outlasts_the_lease_of_a_silent_aggregator`: `UnauthenticatedError` without the fix. It asks that aggregator, where it once measured the client's fixed wait.

**After a failover** during that wait, the repetition gets 401, and the command's error, "the token of operator is revoked", read like success. A replica also applies an uncommitted entry, and the aggregator's lease may still run.
The error now says that the revocation is not confirmed, and to repeat it with another token. Admitting the revoked token for that one request would break the promise that it works nowhere.
`revocation_of_the_caller_s_subject_is_reported_as_unconfirmed_after_a_failover` got the former message without the fix.

**Cost.** After such a failover, a second operator's token must confirm the revocation.
