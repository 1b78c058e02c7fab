# A restore lost later revocations if `ca.pem` had only the operator's own authority

**Found by** a model tester of operations. A token that was revoked after the backup got 200 after the restore, and the aggregators overwrote their lists.

**Cause.** Coordinators sign the list under the cluster's authority, but aggregators and leaders verified it against `ca.pem`, which is for TLS and need not have that authority.

**Fix.** `credentials.toml` has the cluster's current authorities, beside the retired ones. `ca.pem` still counts, for credentials of earlier releases. No other signature is verified against it.

**Test.** `a_restore_keeps_later_revocations_if_no_ca_pem_has_the_cluster_s_authority` got 200 without the fix. The tester's script passes.

**Cost.** A new field in `credentials.toml`. An upgraded cluster with such a `ca.pem` needs `cluster renew`.
