# C4: a revocation had no effect or the wrong one, and an empty grant was accepted

**Found by** model testers of access and of earlier testers' leads. The last two rows are K21.

| Script | Cause | Fix |
|---|---|---|
| `access/subject_revocation_disables_issuer` | Every issuer has the subject `issuer`, so that entry refused all later ones, while the stolen one kept signing devices' tokens | No entry matches the role `issuer`, which also repairs a list that has one. Both commands fail and name the rotation. The security README has the steps for a stolen issuer |
| `leads/key_holders_confirm_foreign_revocation` | Key holders accept any machine id, because merges bring foreign ones | The command fails unless the id has the key holders' authority, or for a coordinator or an aggregator that of the enclosing cluster |
| `leads/empty_grant_token_is_accepted` | Nothing parsed a grant's tokens | `cluster add-key-holders` checks the form and the role of both. A stored grant is not checked, so that a bad one blocks no command that replaces it |

**Tests.** `test_subject_entry_leaves_the_issuer_working_and_says_so`, `test_key_holders_confirm_no_machine_id_of_another_authority` and `tests/security/test_grant_files.py`.
A test in `test_enrolments.py` expected the confirmation of an aggregator of an invented authority, which is this bug. It now uses the cluster's authority.

**Original scripts.** All three pass.

**Cost.** `key-holder revoke` of a machine id still adds the entry without `authority.toml`, but fails, because it cannot check the id.
