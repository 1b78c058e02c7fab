# K4: `key-holder merge` counted two equal branches of release 0.3.0 once

**Found by** a model tester in an earlier round. It has no script.

**Cause.** Format 2 stored an ended job as its account and each client's total. Two branches that ended with equal totals are the same bytes as two replicas of one branch.

**Failed attempt.** The directories hold no other evidence: format 2 has no lineage id and no terms, and the record's position also differs between replicas that lag.
Counting every directory would triple the costs in each documented merge.

**Fix.** `merge` no longer guesses. If the ledger has an entry with the digest of such a job, and the job has charges, it merges the revocations, refuses the costs, and names two options.
`--same-history` counts the job once. `--other-history NAME` gives each such entry a nonce from the name, so the replicas of that history and repetitions add nothing more.
Jobs that both histories share then count twice, which is an upper bound. Statements already give [no cumulative bound](r6-D1-false-statements-of-epsilon.md) after such a job.

**Tests.** `test_branches_of_format_2_that_ended_with_equal_costs_count_in_both` in `tests/key_holder/test_migration.py` replaces the expected failure, which no rule could pass: it has the same directories, also after an upgrade.
`test_different_archives_of_format_2_count_as_branches` merges each directory twice, so it now passes `is_same_history`. `test_recorded_revocations.py` runs the command.

**Cost.** With a private job of 0.3.0 in the ledger, the second directory of a history and a repeated merge need an option. Operators may call the coverage endpoint.
