# The replacement of a single key holder readmitted revoked grants and credentials

**Found by** a model tester of the operator's tools, who followed the runbook. A revoked grant then deleted a running job's key.

**Cause.** The revocations were only in the lost record, although `enrolled.sqlite` lists those of `key-holder revoke`.

**Fix.** Every command that writes a key holder's `credentials.toml` adds that list. For a single coordinator, `cluster replace` now names the restore.
Revocations that a program sent with `add_revocation` are not in the directory, and must still be repeated. Nor are those of 0.3.0, as another model tester showed: they exist only on the lost disk.
The upgrade and the steps of `replace` now ask to repeat them, or to merge that disk. That tester's script does neither, and still fails.

**Test.** `replacement_of_a_single_key_holder_keeps_the_recorded_revocations` accepted the revoked credential without the fix. The tester's script passes.

**Cost.** `credentials.toml` has a new field, with one line per revocation.
