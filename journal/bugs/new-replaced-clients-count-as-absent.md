# New clients counted as absent once the absent ones were revoked

**Found by** a model tester of the first [plan without absent clients](C10-absent-clients-in-later-jobs.md), which introduced it. A continuation was accepted after four new clients were enrolled, and refused once
the four absent ones were revoked.

**Cause.** The earlier job's absent clients were capped by the present uncharged ones, and those were now others.

**Fix.** The key holders report how many clients were enrolled after their latest release. That count never decreases with a revocation or an expiry, and those clients are never absent.

**Tests.** `clients_that_check_in_or_are_enrolled_after_a_job_are_not_absent`, and the case "new ones replaced the absent ones" in `tests/aggregation/test_planning.py`, for which the old count was 10.
The original script passed three times of three, with the same noise before and after the revocations.

**Cost.** One integer in the key holders' record.
