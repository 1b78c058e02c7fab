# New: a damaged audit segment blocked the merge of a key holder's intact costs

**Found by** a model tester of the key holders' fixes, with `damaged_audit_segment_blocks_merge`.

**Cause.** A regression of the stored audit log. `key-holder merge` loaded that whole log before it sent any cost, and the directory may be the costs' only copy.

**Fix.** It merges the entries in the record itself, names the damaged blob in a warning, and goes on.

**Not changed.** Key holders without any intact copy of a segment still serve no job, like coordinators, and name the blob. A leader that dropped the segment could lose entries that an absent replica has.

**Test.** `test_merge_adds_the_costs_of_a_directory_with_a_damaged_audit_segment`. The script passes.

**Cost.** None. A later merge of an intact directory adds the other entries.
