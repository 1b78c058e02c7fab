# After a rotation, clients trusted the stolen authority, and a stolen directory kept its grant

**Found by** a model tester who followed each procedure for a stolen machine to the letter. After `cluster rotate certificate retire`, the old machine still got the tokens of clients and operators.
After the steps for `authority.toml`, the stolen directory deleted a later job's key at another organisation's key holders.

**Cause.** A rotation changes only the cluster's nodes. Profiles got `ca.pem` at `add`, when it has both authorities, and `retire` said "That completes the rotation". The grant belongs to the key holders, and only
`cluster replace` named it. The key holders' own rotation already had the last step.

**Fix.** `retire` prints the remaining steps, and the runbook has them. A client cannot be told by the cluster to drop an authority, since the thief could tell it the same of the new one.

**Tests.** `retiring_an_authority_names_those_who_still_trust_it` in `tests/operations/test_provisioning.py` and `rotation_of_the_token_key_says_what_still_opens_the_key_holders` in `tests/security/test_grants.py` fail without the fix.
The tester's scripts have the old steps written into them. Their controls, which add exactly the new ones, pass.

**Cost.** A rotation of the certificate key distributes `ca.pem` twice.
