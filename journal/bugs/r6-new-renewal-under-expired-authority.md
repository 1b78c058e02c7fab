# New: the remedy for an expiring certificate authority did nothing

**Found by** a model tester of the operator's tools, with `renew_does_not_repair_expired_authority`. Status, the alert and the runbook led to `cluster renew`, which succeeded with certificates of the expired authority.

**Cause.** No command read the authority's expiry.

**Fix.** `cluster renew` and `key-holder renew` name the next step of `rotate certificate` for each authority that expires within a node certificate's lifetime.

**Rejected.** A refusal. The key holders' rotation needs `cluster renew` between its steps, and a renewal still helps while the authority has months left.

**Test.** `test_renewal_names_each_authority_that_expires_before_its_certificates` follows the printed steps. The script passes.

**Cost.** None.
