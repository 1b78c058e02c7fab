# Checks that a job's delta and the compressed contributor list changed

| Test | Change | Reason |
|---|---|---|
| `audit/test_privacy_checks.py`, rounds past the budget | It also plants its bug in `key_holder/store.py` | That module now computes the limit |
| `deterministic/test_promises.py`, a failure after the release | It compares the version's list with the release without `envelope_digest` | The list omits that field. The update's digest, which is still compared, covers the envelope |
| `issuer/test_registry.py`, a lost disk readmits no revoked device | Both nodes accept the device before its revocation, and none after it | Every revocation is now urgent. The check expected both to accept it afterwards |
