# C7: a signed directory export and `key-holder revoke` left no audit entry

**Found by** a model tester, with `losses/audit_log_omits_signatures_and_key_holder_revocations`.

**Cause.** Only file signatures were recorded, and the key holders dropped a revocation's actor.

**Fix.** The leader commits a `sign` entry before it returns a manifest's signature, once per token, version and epoch, because any viewer can ask.
The key holders' leader logs each revocation with its actor, with the message `audit`.

**Open.** The key holders store no audit log, so `cluster audit-log` lacks their revocations, and the script still fails on that half. `end-job` and `merge` record no actor.
A stored log has to survive `key-holder merge`, and was not attempted.

**Tests.** `tests/operations/test_audit_log.py`, whose expected failures show the revocation and `end-job`.

**Cost.** A token's first export or `eval` of a version needs a commit.
