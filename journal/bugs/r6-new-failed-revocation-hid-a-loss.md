# new: a failed `issuer revoke` hid a lost revocation of 0.5.0

**Found by** a model tester who reviewed [the fix of C1](r6-C1-lost-device-revocation.md), with `failed_revocation_hides_lost_one`. The issuer served again, and readmitted the lost device.

**Cause.** The issuer took every row that no list names for a revocation of 0.5.0. A command that reached only the issuer or `revoked.txt` left such a row, and so did a list that had lost an entry.

**Fix.** The origin is recorded in place of inferred. Only the rows that 0.5.0 stored count, and the ids of `revoked.txt` above the line `#revoked-after-0.5.0`, below which this release writes.
A prefix on each line would have made the file unusable for `--devices` and for an issuer of 0.5.0.

**Test.** `test_revocation_that_no_list_has_accepted_does_not_hide_a_lost_one` in `tests/issuer/test_revocation.py`. The script passes.

**Cost.** `revoked.txt` has that line, which an issuer of 0.5.0 counts as one more device.
