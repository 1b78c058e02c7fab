# D1: signed statements of epsilon were false

**Found by** a model tester of budgets. Statuses and exports stated 8 for 15.6, for 10.6 and for infinity, and 8.2 for 9.3. The scripts are
`budgets/continuation_states_one_budget_for_two_periods`, `budgets/raised_limit_falsifies_cumulative_epsilon`,
`budgets/cumulative_epsilon_omits_noiseless_jobs` and `budgets/cumulative_epsilon_omits_own_job_after_merge`. All four pass.

**Cause.** A statement multiplied the policy at the submission by a count of the ledger's periods. The policy can change, and the ledger
lacked the jobs without noise, the plain jobs, the limits of merged jobs, and whatever the key holders had lost.

**Fix.** A job with periods has the total limit in its descriptor, and key holders and clients enforce the lower of that and the current one.
The deletion of a key leaves a ledger entry with the job's id, its last round and its limits. `aggregation/privacy/bounds.py` adds up those limits:

| Job | Counts as |
|---|---|
| Charged by these key holders | The highest limit of its period, or without periods of its account, once for all jobs that share it |
| Merged, lost by the key holders, or of release 0.5.0 or earlier | Its own epsilon, once per branch |
| Plain, without noise, or expired without an entry | No bound is stated |

A continuation counts the budgets that its account had for the chats of one of its own, and states no epsilon if they exceed it.
A descriptor of 0.5.0 has neither field, and nothing in it tells a true statement from a false one. So `verify`, `apply` and `job status` drop
its cumulative bound, and a continuation's epsilon. A new continuation of it gets both again. The forecast of what a client has left now names the policy on which it rests.

**Rejected.** The sum of every job's own epsilon needs no enforcement, but states 37 for ten jobs on disjoint locales that share a limit of 8.
The ledger's maximum is a sample in a large fleet, and an exact one takes a scan of every run.

**Tests.** `tests/coordinator/test_stated_epsilon.py` has each case, and 40 seeded histories of jobs, continuations, evaluations, policy changes, slow clocks,
expiries, lost disks, merges and descriptors of 0.5.0. Its accountant shares no code with the product. Each of its four groups of seeds fails on 52950b07.
In 300 more seeds no statement was exceeded, but one run met a compaction, whose root the test's record deletes without a grace period. The tests now disable compaction.
`tests/upgrade/test_stored_statements.py` has the old statements, and `tests/client/test_privacy.py` the client's limit.

**Cost.** A raised total limit no longer lets a waiting job with periods go on: continue it with `--from`. After a merge the bound is looser.
A plan makes one more request, whose reply lists every job. The guarantee has two new optional fields, and no stored descriptor changes.
Testers then broke the bound with [a restore](r6-new-restore-hides-plain-job.md) and with [an expiry](r6-new-expiry-deletes-evidence.md).
