# The replacement of a single key holder readmitted revoked grants and credentials

**Found by** a model tester of the operator's tools, who followed the runbook. A revoked grant then deleted a running job's key.

**Cause.** The revocations were only in the lost record, although `enrolled.sqlite` lists those of `key-holder revoke`.

**Fix.** Every command that writes a key holder's `credentials.toml` adds that list. For a single coordinator, `cluster replace` now names the restore.
That list lacked the revocations of 0.3.0, as another model tester showed, and those of programs and of `key-holder merge`. A merged `token:` entry thus also missed the default `fleet_size`.
`key-holder status`, `jobs`, `revoke` and `merge` now copy the leader's list into the directory.

**Closed later.** We took the rest for unfixable, but it only needed [another copy](../revocation-list.md#a-single-key-holder).

**Test.** `replacement_of_a_single_key_holder_keeps_the_recorded_revocations` accepted the revoked credential without the fix. The tester's script passes.
`tests/key_holder/test_recorded_revocations.py` fails without the copy.

**Cost.** `credentials.toml` has a new field, with one line per revocation. The four commands send one more request.
