# new: another `--id-field` readmitted a device that `revoked.txt` did not list

**Found by** a model tester who reviewed [the fix of C2](r6-C2-incomplete-device-revocation.md), with `id_field_change_readmits_device`.

**Cause.** The refusal depended on `revoked.txt`, which is only one copy of the revocations. The change also gave every device a new budget.

**Fix.** Every change of the field is refused until `issuer distrust`.

**Tests.** `test_trust_refuses_a_change_that_would_readmit_revoked_devices` in `tests/issuer/test_revocation.py` now also has an empty file. The set-up of `test_repeated_trust_keeps_the_omitted_options`
made such a change, and now distrusts first; its assertions are unchanged. The script passes.
The set-up of `losses/repeated_trust_resets_device_ids` also changes the field, so it exits with 2. A copy that distrusts first, with the same trigger, passes.

**Cost.** One more command to correct the field.
