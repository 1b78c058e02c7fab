# An external certificate authority stayed in every `ca.pem`

**Found by** a model tester, by reading. After its last certificate was gone, the other nodes still trusted the authority.

**Cause.** `cluster renew` copied it to them, and could not tell a copy from what the operator had appended, which no command may overwrite.

**Fix.** A comment in `ca.pem` names each copy's fingerprint. A copy stays only while another node supplies it, or it issued the node's own certificate. Unmarked authorities are the operator's.

**Test.** `external_authority_leaves_all_files_with_its_last_certificate` found it in two files without the fix.

**The opposite,** found by a model tester of operations: a profile that was issued during the move to a new authority lacked it, and failed once the certificates followed. Profiles and grants now have an authority
that every node trusts, also before its first use. One in only some nodes, as for an external etcd, stays there. `new_profiles_trust_an_unused_authority_while_every_node_does` failed without the fix, and the script passes.
Key holders that moved to their own authority halted masked jobs for the same reason, because a grant lacked it. That script passes too, and the manual now has the grant's step.

**Cost.** A comment line in `ca.pem`. Copies that were made before this fix must be deleted by hand.
