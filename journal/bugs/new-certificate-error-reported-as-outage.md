# Status advised starting or replacing a replica whose certificate failed verification

**Found by** a model tester, as a lead. Neither step helps a caller with an outdated authority.

**Cause.** The diagnosis treated every failed request as a stopped node.

**Fix.** For a verification error it names the clocks, a renewal, and the caller's profile or grant. The problem's code is unchanged.

**Test.** `replica_with_an_untrusted_certificate_is_not_reported_as_stopped` fails without the fix. It uses real TLS.

**Cost.** None.
