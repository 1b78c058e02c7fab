# C8: `issuer trust` accepted roots and keys whose devices could never enrol

**Found by** model testers of outside formats and of enrolment, with `outside/issuer_refuses_valid_chains` and `reports/second_attestation_key_silently_dropped`.

**Cause.** The verifier of `cryptography` enforces the Web PKI's algorithms and extensions, whatever its policies say. Roots were stored unchecked, and only a file's first public key was read.

**Fix.** OpenSSL verifies the chains (`issuer/chains.py`), and the refusal has the reason of the matching root. Two things had to be added. Outside TLS it has no minimum strength, so MD5, SHA-1 and short keys are
refused afterwards, as before. And pyOpenSSL leaves a bad signature in the thread's error queue, which the TLS sessions share, so the queue is cleared. Any certificate policy is accepted.

`issuer trust` refuses a root that has expired, is no authority, or has a short key or an unknown critical extension, and prints what it has trusted. It trusts every key of a service's file.
`token trust` has one key per name, and refuses a file with more. A token's refusal names an `alg` that no key has.

Two services can give different devices one `sub`. The service's name now takes the place of the key in [the detection of shared ids](r6-C8-shared-device-id.md), so a service's keys belong under one name.

**Tests.** `tests/issuer/test_trust.py`.

**Original scripts.** Both pass.

**Cost.** Verifying a chain of three and its signature takes 0.49 ms of CPU time, not 0.30 ms. A device with a token has one more row. A root bundle with an expired member is refused until that is removed.
