# C8: all phones with Android's default certificate subject enrolled as one client

**Found by** a model tester of enrolment, with `reports/android_keystore_devices_share_one_id`. Two phones got one id, and `issuer status` said "No problems".

**Cause.** The id is the certificate's common name, and nothing noticed one id with many keys.

**Fix.** The issuer refuses `Android Keystore Key` with the cause. For any other shared name, it stores a hash of each id's current and previous key. An id that returns to its
previous key, or changes it three times in a day, is a problem in `issuer status`, for a lifetime or until it is revoked. A second key alone cannot be refused, because a reset device has one.
So two devices show at the first renewal, and four at once. An attestation service's tokens have no key, so the service must keep `sub` distinct.

**Tests.** The last two of `tests/issuer/test_attestation.py`.

**Original script.** It passes.

**Cost.** One more row for each device with a certificate, written in the same transaction. Phones that shared Android's id cannot renew.
