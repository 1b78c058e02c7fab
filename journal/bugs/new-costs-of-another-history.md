# Key holders forgot what they had charged without their volumes

**Found** as a limit of the fix of [lineages](A1-younger-history-overwrites.md). Key holders start empty, a job charges its clients, and the volumes return.
The costs stayed in the other directories, so a wiped client got that budget again.

**No automatic fix.** If the volumes return together, every key holder's disk is the same as in a run in which they were only stopped. Coordinators could
report the difference, but the budget must hold against them. A refusal to start empty would need a mark outside the data directory, and would forbid the remedy for a total loss.

**Fix.** `fedlap key-holder merge DATA_DIRECTORY` adds that history's costs and revocations to the running one. The runbook and the fix of `restore_conflict` name it.
It also saves a lone survivor's costs after a reset. Keys and releases are not merged, because a round could then be released twice. Each job's costs have an id, so a
repetition adds nothing, and links that both archives of one lineage share are skipped. A job that ran in both histories counts in both.

**Two later bugs,** found by a model tester of durability. A merge back doubled every cost, because a merged link forgot its source. Each link now has a third blob that names it. Relayed costs are
skipped if the receiver has that link, or a later state of that job.
And a merge that had to wait for a job's end also withheld the revocations, which now go first. A link's id omits its predecessor, which an undone suspension changes. All have tests that failed without the fix, and their scripts pass.

**The order of directories,** found by another model tester. After a lagging directory, the latest one counted as a repetition. A later state of a job now replaces the earlier one.
A job has one id before and after its end. `directories_of_one_history...` failed without the fix, and the script passes.

**Two branches of one job** then counted only each client's higher cost, which understated epsilon. The costs cannot tell a branch from a lagging directory: both branches may have charged the same.
A job now has a version vector, the number of batches of envelopes that each leader's term recorded. A state replaces another only if its vector and its costs are nowhere lower. Otherwise both count, also with the rounds
before the fork. The vector is part of a link's id, and is relayed. The 14 cases of `job_that_ran_in_two_merged_branches...` and `branch_with_the_same_costs...` failed without it.
A job of 0.3.0 has no vector, so it gets a [fingerprint](new-merge-of-earlier-formats.md).

**One directory was not enough,** as a model tester of operations showed: that of the first key holder to stop lacked later costs and a revocation, and the command said to delete the others. Only a majority has every commit,
so the command, `status` and the documents now ask for every directory. A stopped leader's uncommitted last batch would then look like a branch. The vector omits it if `committed.json` is one record behind;
`uncommitted_batch_of_a_stopped_leader...` got double costs without that. The tester's script merges one directory whatever is printed, so it passes only with the other merges added.

**Tests.** `tests/key_holder/test_merge.py`. The command is new, so they cannot run on the earlier code.

**Cost.** A command that somebody must run: until then only the clients know those costs. A job's record has an optional field, of about 15 bytes per leader. If an uncommitted batch has a cost that no later directory has, its job counts twice.
