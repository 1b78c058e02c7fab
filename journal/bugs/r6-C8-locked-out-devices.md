# C8: enrolled devices were locked out by a rotation, or by their renewed certificate

**Found by** model testers of enrolment and access.

| Script | Cause | Fix |
|---|---|---|
| `access/replaced_issuer_locks_out_enrolled_devices` | After a lost disk, only a credential of the active key showed that a device was not new, and a client dropped its own when the bootstrap file changed | The issuer's credentials.toml keeps the public keys of former credentials. The client keeps its credential for this purpose |
| `access/identity_rotation_stops_issuer_devices` | A refused job caused no renewal | A job whose envelope key no known identity key certifies calls the token hook, with the backoff of a refused credential. The steps state the hours until all devices have renewed |
| `reports/renewed_device_certificate_not_reread` | The files were read once | An attestation may be a function that returns a `DeviceKey`, and the command passes one. Chain and key thus change together, and a mismatch is retried |

Retired keys count too, because a theft is followed by all three steps at once. Their thief still needs an attestation, and can only take the places of lost devices under the cap.

**Tests.** `tests/issuer/test_renewal.py`, and the last of `test_directory.py`.

**Original scripts.** All pass, the first also with `--certificate`. The second passes as soon as the steps mention hours, so a copy without that exit ran too, and its job finished.

**Cost.** An invited client renews up to every ten minutes, after a faster start, while a job's key stays unknown. An application's `refresh_token` is called then too.
