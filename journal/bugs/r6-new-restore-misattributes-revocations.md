# New: after the loss of a revocation segment, the audit log named the wrong devices

**Found by** a model tester, with `restore_misattributes_revocations`.

**Cause.** An entry of over 100 revocations stores indexes into the list. A backup or restore dropped the list's prefix and kept those indexes.

**Fix.** It clears every `revocation_range`, and reports that loss. The ranges cannot be shifted, because no intact segment stores the length of the lost prefix.

**Test.** `test_audit_entry_names_no_other_targets_after_the_loss_of_a_revocation_segment`. The script passes.

**Cost.** Those entries keep their actor, count, and first and last revocation, but list no `targets`.
