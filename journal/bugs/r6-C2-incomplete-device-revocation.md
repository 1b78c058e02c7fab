# C2: `issuer revoke` succeeded, and the device kept training or kept its costs

**Found by** model testers of access, of enrolment, of suspected losses and of the design.

| Script | Cause | Fix |
|---|---|---|
| `access/issuer_revoke_spares_profile_device` | A device entry matched only an issuer's token ids | It matches every token and credential with the role `device`, and no user of that name. The key holders' count of profiles omits it |
| `losses/issuer_revoke_reaches_one_party` | Separate parties have separate lists, and nothing said so | The command prints the other party's command |
| `losses/repeated_trust_resets_device_ids` | `issuer trust` rebuilt the attester from the given options | Omitted options and claims stay. Another type or [another `--id-field`](r6-new-id-field-change.md) is refused until `issuer distrust`. The output names the id's field |
| `reports/hashed_device_id_cannot_be_revoked` | The command validated the name that the issuer hashes | It derives the id alike, and prints it. `token revoke` points to it |
| `review/issuer_revocation_keeps_spent_costs` | The cost quantiles omitted only `subject:` entries | They omit the hash of every revoked client |

Any text now has a client id, so a mistake could have succeeded silently. The command therefore refuses blanks, tokens, entries and the rows of a table without a header,
and reports how many of the devices never enrolled.

**Tests.** `tests/issuer/test_revocation.py`, and `test_recorded_costs_omit_revoked_devices` in `tests/key_holder/test_budgets.py`.

**Original scripts.** All five pass.

**Cost.** A profile of a device that 0.5.0's issuer revoked stops working at the upgrade. The key holders' directory records device entries, like subjects. An entry that has only
a hash does not lower the count of profiles, which falls when the credential expires or `issuer revoke` is repeated.
`test_revoked_profile_leaves_the_count` in `tests/issuer/test_counts.py` shows that as an expected failure.
