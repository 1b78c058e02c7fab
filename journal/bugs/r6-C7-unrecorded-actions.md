# C7: a signed directory export and `key-holder revoke` left no audit entry

**Found by** a model tester, with `losses/audit_log_omits_signatures_and_key_holder_revocations`.

**Cause.** Only file signatures were recorded, and the key holders dropped a revocation's actor.

**Fix.** The leader commits a `sign` entry before it returns a manifest's signature, once per token, version and epoch, because any viewer can ask.
The key holders keep an audit log in their record, with the coordinators' code for entries, pages and log lines. An entry is committed with its revocation, its deletion of a key by a user or by expiry,
or its merge. `merge` also adds the other history's entries, each marked with the merging user, who could have forged it. `cluster audit-log` reads the log of the operator's own key holders through the leader.

**Rejected.** Copying the entries to the coordinators needs a cursor that survives lost and merged histories. Adding them to `read_audit_log` would make existing programs fail while the key holders are down.

**Tests.** `tests/operations/test_audit_log.py`. The script passes. One test replaces the two expected failures and that of the key holders' log line: it has their situations, and reads the log with the command.

**Cost.** A token's first export or `eval` of a version needs a commit. Each record of the key holders holds up to 71 entries. While the operator's own key holders are down,
`cluster audit-log` waits 30 s, prints the coordinators' entries and exits with 1.
