# K4: `key-holder merge` counts two equal branches of release 0.3.0 once

**Found by** a model tester in an earlier round. It has no script. The bug is still open.

**Cause.** Format 2 stored an ended job as its account and each client's total. Two branches that ended with equal totals are the same bytes as two replicas of one branch.

**Attempt.** I looked for other evidence in the directories. Format 2 has no lineage id and no terms, and the record's position also differs between replicas that lag.
The test's two directories are identical in every byte, and so are those that `test_lagging_directory_counts_once_and_a_branch_again` must count once. No rule can pass both.
Counting every directory would triple the costs in each documented merge.

**What changed.** No statement rests on that count any more. Such a job has no limits in the ledger and no descriptor digest, so [no cumulative bound](r6-D1-false-statements-of-epsilon.md) is stated after it.
The key holders still subtract only one branch from a client's budget.

**Test.** `tests/key_holder/test_migration.py::test_branches_of_format_2_that_ended_with_equal_costs_count_in_both` is expected to fail.
