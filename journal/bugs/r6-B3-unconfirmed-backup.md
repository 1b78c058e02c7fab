# B3: the backup of a cut-off coordinator succeeded with an old version

**Found by** a model tester of the operator's tools, with `operator/backup_of_cut_off_coordinator_succeeds`: version 0 of 20, and exit status 0.

**Cause.** Silent peers were taken for lost ones, which gave only a warning. One answering peer also sufficed among five, although two can be cut off together.

**Fix.** The state is saved, and the command then fails unless the coordinator and the peers that serve its lineage are a majority. `--offline` states that the others are stopped or lost.
Telling a stopped peer from a partition by a refused connection would be a guess, because a firewall can refuse too. The printed remedies name the option.

**Test.** `test_backup_fails_unless_a_majority_confirms_it` in `tests/operations/test_backup_faults.py`. The script passes. The tests that back up stopped or simulated coordinators now pass `is_offline`, and assert the same.

**Cost.** A script that backs up a stopped cluster needs the option.
