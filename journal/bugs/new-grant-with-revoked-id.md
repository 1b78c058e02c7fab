# `key-holder grant` wrote a grant whose id was revoked

**Found by** a model tester, as a lead. The command reported success, and the key holders refused the new grant.

**Cause.** Grants share one id until `--replace`, and the command did not read the revocations.

**Fix.** It skips the generations that the directory has recorded as revoked.

**Test.** `new_grant_never_has_a_revoked_id` got "the token of coordinators is revoked" without the fix.

**Cost.** None.
