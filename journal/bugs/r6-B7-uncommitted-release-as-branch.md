# B7: a merge counted a dead leader's uncommitted release as a branch

**Found by** a model tester of suspected losses, with `losses/merge_counts_uncommitted_release_as_branch`, which now passes. The first 19 of 40 rounds counted twice, for good.

**Cause.** Two releases of one round were always a fork, although a leader sends no sum before its release is committed.

**Fix.** A release names its term. A job's first release in a term also lists the earlier terms of which its history has every commit: those whose successor followed no restart.
If such a history has released a round itself, the other release of that term was never committed, and counts only if it has a successor.
The rule depends on the set of entries alone, so directories can still be merged one at a time, in any order. Merging them together, as the report suggested, would have changed the command.

**Test.** `tests/key_holder/test_merged_branches.py`, in both orders, and with a restart, after which both releases count.

**Cost.** Some bytes per entry. An uncommitted release still counts as a branch if release 0.5.0 wrote it, or if a voter restarted before the next term, since that may have been a rollback.
