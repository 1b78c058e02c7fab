# new: a rotation step that failed at the issuer's files was recorded, and could not be repeated

**Found by** a model tester of the operator's tools, with `failed_rotation_step_cannot_be_repeated`. After a misspelt key in issuer.toml, the issuer kept the former signing key.

**Cause.** `write_cluster` wrote the issuer's files after the topology and the authority, which complete a command, and `validate_directory` did not read them.

**Fix.** They are validated with the nodes' files, and written from the pending topology and authority before those are stored. That covers every command that calls `write_cluster`.

**Tests.** `test_rotation_step_that_fails_at_the_issuer_can_be_repeated`, with an invalid file and a full disk, for both parties.

**Original script.** It passes.

**Cost.** None.
