# A3: the installed version went down, and the client forgot the history that it had verified

**Found by** model testers of the clients and of the operator's tools: `clients/full_disk_lowers_other_jobs_version`,
`clients/damaged_manifest_lowers_installed_version` and `operator/undone_restore_lowers_client_version`. Clients installed 0 after 8, 0 after 10, and 10 after 11.

**Cause.** A job's record was deleted with its descriptor, by an eviction or at the job's end, and was ignored if any one manifest was damaged.

**Fix.** `client/store/job_records.py` keeps each job's record for good, in two copies. A job without its manifests opens with its installed version and a `lost_head`.
It ignores replies below that head, and exits if the fetched chain lacks it. The store never writes a lower version, also after an install whose caller was cancelled.
A descriptor with a nonce names one job in every cluster, so a change of cluster keeps its record. The JavaScript client, which forgot a job at every move, now keeps each one in memory.

A floor in `record.json` was rejected: the remedy for a different history would then have deleted the ledger.

**Tests.** `tests/client/test_durable_state.py`, and the seeded `test_random_faults.py`. The three scripts pass.
`test_concurrent_jobs.py` asserted that a record goes with its descriptor, which was the bug. It now asserts that only the manifests go.
The test driver's default record has a position, because a record without one now counts as lost.

**Cost.** One more durable write of 300 bytes per install, and two such files per job. The remedy for a different history also deletes `.fedlap/jobs`.
A record does not survive the loss of both copies.
