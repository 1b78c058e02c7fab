# Tests that machine ids and the new revocation list changed

| Test | Change | Why |
|---|---|---|
| `replication/test_peer_identity.py` | Rewritten. The own certificate's case passes, and a kept certificate, a relayed proof, another node and a key holder are new | Servers prove a machine id |
| Its case of a certificate of 0.3.0 | Now `test_upgrade_admits_only_new_credentials_and_an_old_copy_still_replaces`, for four releases | No earlier machine has a proof or a valid token |
| `security/test_node_credentials.py`, format 1 | Old node tokens are refused, instead of accepted beside new ones | They are converted once |
| `security/test_grants.py` | No derived sample key and no grant of 0.3.0. Another cluster's entry is tested by its effect | The upgrade cancels the jobs, and refuses those grants |
| `security/test_tokens.py` | Role `aggregator` instead of `node`; a node token has a machine id | The role is gone |
| `security/test_manifest_signatures.py` | A machine key is the key of another usage. Key holders have a signing key | They sign their own list, under their own authority |
| `key_holder/test_unqualified_revocations.py`, and one case each of `test_merged_credentials.py` and `test_enrolments.py` | A partial id fails and never prints "Revoked", instead of being completed | Completion read the counter |
| `key_holder/test_recorded_revocations.py` | The case without a command passes. Lists are tested with `in`. A grant revokes its current id | They also hold `before:` entries; a future id cannot be named |
| `operations/test_provisioning.py`, `test_running_cluster.py` | Own certificates come with their keys; steps name `before:`; a single key holder's steps name the merge | Mismatched files are refused |
| `deterministic/test_revocations.py`, a cut follower | It answers 503, and 401 once the link is back | It has a lease instead of polling its peers |
| `deterministic/test_promises.py` | A long lease replaces the patched confirmation | The same purpose: to expose the checks behind it |
| `coordinator/test_revocations.py` | Files are in `data/revocations`, and an unreadable one is not renamed. All 80 restored entries are audited, in any order | A chunk's name depends on its content, so nothing overwrites it |
| `key_holder/service.py`, `support/aggregators.py` | They write the log, and send the lease, through the new calls | |
