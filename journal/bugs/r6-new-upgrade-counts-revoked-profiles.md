# new: after the upgrade, the default `fleet_size` counted revoked devices that also had a profile

**Found by** a model tester of the operator's tools, with `upgrade_counts_revoked_profile_devices`: 10 clients instead of 4.

**Cause.** Release 0.5.0 left `device:` entries out of the key holders' registry, but marked their chunks as recorded. No upgrade step read the list again, and `key-holder status` skipped those chunks.

**Fix.** The registry's migration forgets the recorded chunks. `issuer set`, which the upgrade already requires for such a fleet, records the key holders' revocations before it writes the list of profiles, and then reports the count.

**Test.** `test_issuer_set_records_the_device_revocations_that_release_0_5_0_skipped` in `tests/issuer/test_counts.py`. The script passes, also with `--earlier-status`.

**Cost.** The registry has schema version 3, and is counted once more. If it has clients, `issuer set` waits up to 3 s for each request to silent key holders or a silent issuer, and warns.
