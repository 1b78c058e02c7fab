# A restore into a new cluster revoked its `operator.toml`

**Found by** a model tester of the operator's tools. After the restore, `cluster status` and `job list` failed with "the token of operator is revoked".

**Cause.** The former cluster had revoked `subject:operator`, as the runbook says, and every new `operator.toml` has that subject.

**Fix.** `cluster restore` writes a token with a new subject to that file, as [`key-holder merge`](new-merge-revokes-new-key-holders.md) does.
On a host without the cluster directory it can issue no token, and prints the `token issue` command instead.

**Rejected.** Omitting the entry would readmit a stolen token after a restore under the same authority. A random default subject would make the documented `token revoke subject:operator` revoke nothing.

**Tests.** `tests/operations/test_restored_operator.py`: three cases fail without the fix.

**Cost.** After a restore that replaces `operator.toml`, its copies must be replaced too.
