# New: a damaged revocation segment blocked the merge of a key holder's intact costs

**Found by** a model tester, with `damaged_revocation_segment_blocks_merge`.

**Cause.** `key-holder merge` loaded every revocation before it sent any cost.

**Fix.** It merges the costs, the audit log and the revocations after the damaged segment. Then it fails, with the count, the blob and the remedy.

**Test.** `test_merge_adds_the_costs_of_a_directory_with_a_damaged_revocation_segment`. The script still exits with 1, because it checks only the command's exit status, and lost revocations must not pass as a success.

**Cost.** Merged entries of over 100 revocations list no `targets`, even after a later merge of an intact directory.
