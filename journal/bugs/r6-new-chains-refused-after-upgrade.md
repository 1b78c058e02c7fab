# New: the issuer refused device chains that 0.5.0 had accepted

**Found by** a model tester, as a lead without a script. It came from [the change of verifier](r6-C8-trusted-attesters.md), and would have ended those devices' renewals at the upgrade.

**How it showed.** I gave both verifiers 197 generated chains, each with the root or the intermediate trusted. Only 0.5.0's accepted a leaf with an empty `keyUsage`, a wrong or critical key identifier,
a malformed extension that decides nothing, equal subjects without key identifiers, and a former intermediate ahead of the current one.

**Cause.** OpenSSL builds one path, by key identifiers, and rejects any extension that it cannot parse. A manufactured certificate cannot be reissued.

**Fix.** A chain that OpenSSL refuses goes to 0.5.0's verifier, so the accepted chains are the union. That verifier ignores a non-critical constraint on subjects, so it now refuses every authority with name constraints.
Of the generated chains, only those that violate such a constraint are still refused. By reading, so is a chain that has both name constraints and one of the defects above.

**Tests.** `tests/issuer/test_lenient_chains.py`.

**Cost.** A refused chain is verified twice.
