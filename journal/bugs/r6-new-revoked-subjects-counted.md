# new: devices that `key-holder revoke` had revoked counted as clients with a full budget

**Found by** a model tester of the operator's tools, with `revoked_subjects_count_as_unspent_devices`: `budget show` gave a median of 8.00 left, for 0.01.

**Cause.** The key holders omit the costs of a `subject:` entry's client, but the issuer read only `device:` entries, and kept counting it.

**Fix.** Key holders also send the issuer their `subject:` entries, which it leaves out of its active count. It neither refuses those devices nor copies the entries to the coordinators,
because a revocation at one party must not become a permanent one at the other.

**Tests.** `test_device_whose_subject_the_key_holders_revoke_leaves_the_count` in `tests/issuer/test_counts.py`. The script passes.

**Cost.** One more table at the issuer, and one more lookup per enrolment.
