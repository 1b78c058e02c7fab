# Checks that the compressed contributor list changed

| Test | Change | Reason |
|---|---|---|
| `deterministic/test_promises.py`, a failure after the release | It compares the version's list with the release without `envelope_digest` | The list omits that field. The update's digest, which is still compared, covers the envelope |
