# A merge revoked the new key holders' own credentials

**Found by** a model tester of the operator's tools, who restored into a new cluster and ran `key-holder merge`, as documented.

| The former key holders had revoked | Symptom | Cause | Fix |
|---|---|---|---|
| A replaced grant | The merge succeeded, and every submission failed | All authorities gave grants the same ids. [The fix for nodes](C13-operator-credentials.md) missed them | A new authority has a random `grant_id_suffix`. `key-holder revoke` adds it to an id that lacks it |
| `subject:operator` | The merge failed before it added any cost, and so did `key-holder status` | It revoked its own token | It first writes a token with a new subject to `operator.toml`. Without `authority.toml` it changes nothing, and names that step |

**Rejected.** Omitting these entries would readmit a stolen credential, because a data directory does not show whether its authority is the current one.
Reusing `token_id_suffix` would change the id in directories that have already issued grants, so the printed revocation would miss those.
Key holders that an earlier release created keep their ids, so create the target of such a merge with 0.4.0.

**Tests.** `tests/key_holder/test_merged_credentials.py`: four cases fail without the fix, and two show that stolen grants stay revoked. The tester's script passes in both modes.
Two tests assumed ids without a suffix, and keep their assertions: `one_entry_revokes_all_earlier_grants_also_those_of_0_3_0` now has an authority without suffixes, as 0.3.0 wrote it,
and `replacement_of_a_single_key_holder_keeps_the_recorded_revocations` records the full id.

**Cost.** `authority.toml` of new key holders has one more field. After a merge that replaces `operator.toml`, its copies must be replaced too.
