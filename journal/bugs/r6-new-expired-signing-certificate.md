# new: the signing certificate expired without an alert, and exports then failed `verify`

**Found by** a model tester, with `expired_signing_key_gives_invalid_exports`, in a cluster with its own TLS certificates.

**Cause.** The expiry metric omitted that certificate, and the issuer had no such metric. The leader signed at any date.

**Fix.** The metric has `signing_certificate` on coordinators and `certificate` on an issuer. The leader verifies each signature that it makes, and otherwise refuses with the remedy. That covers a wrong clock too.

**Tests.** `tests/operations/test_signatures.py` and `tests/issuer/test_viewers.py`. The script passes.

**Cost.** `eval` of a job downloads an export, so it is refused too until the renewal.
