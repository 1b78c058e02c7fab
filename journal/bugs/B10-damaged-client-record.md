# A flipped bit restored a client's budget

**Found by** model testers of the clients. A flipped bit in the key `ledger` of `record.json` restored a spent budget silently. One in the position made the client ignore every reply.
By reading, jobs of two clusters with one id shared a budget.

**Cause.** The file had no checksum, every field has a default, and unknown keys are ignored. An account was named by a job id alone.

**Fix.** Format 3 of the record requires a SHA-256. Damage spends every budget and drops the position. Charges carry their `cluster_id`; older ones, which have none, count in every cluster.
The id comes from the operator, who could as well submit a separate job, and the total limit ignores it.

**Elsewhere.** `job.json`, `download.json` and each update's record have the same checksum. A wrong block index in `download.json` could have ended the client at every start.
Files of earlier releases cannot be checked until they are next written, for the record at the first new position.

**Tests.** `tests/client/test_disk_store.py` flips every bit of two files, and `test_privacy.py` has `jobs_of_two_clusters_with_one_id_have_separate_budgets`. They fail without the fix.
`tests/upgrade/test_client_directories.py` opens the directories of all releases. Both original scripts pass.

**Cost.** A client of 0.3.0 takes the new record for a damaged one.
