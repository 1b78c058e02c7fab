# New: a rolled-back replica restored a weaker policy, or deleted jobs

**Found by** a model tester, with `rolled_back_key_holder_restores_weaker_policy.py` and `rolled_back_coordinator_deletes_jobs.py`.

**How it showed.** One of three replicas returned on a snapshot of its whole node directory, and then led. The key holders unmasked a job at epsilon 8 under `--max-epsilon 1`.
A coordinator deleted two finished jobs under `retained_job_count = 100`. Status said "No problems". A replica that missed a deployment has the same files.

**Cause.** Both settings were only in each `node.toml`. The leader applied its own, and nothing compared them.

**Fix.** The leader asks the other replicas for their settings (`replication/shared_settings.py`). A majority includes a current replica.

- The key holders' record keeps the policy of the latest majority, and every leader enforces it. It changes within a term, so a deployment needs no further election.
- A coordinator deletes jobs only if the majority at its latest query in this term had its own count. That needs no record, because keeping jobs is safe.
- Status names a replica that differs in these settings, its token keys or its identity keys. It is a notice, because a problem would stop the documented rolling restart.

**Rejected.**

- A revision that `set-policy` increments. An older copy of the key holders' directory would produce a policy that is ignored, and a hand-edited `node.toml` has no revision.
- The strictest known policy. Budget periods have no order, and a replica with a former, stricter policy would pause permitted jobs.
- Asking only while the leader's own policy differs from the record's. A leader that had missed the deployment then never saw the new majority, which a test showed.

**A model tester of that fix** found three regressions and one gap. Each has a test, and its script passes.

| Script | Cause | Fix |
|---|---|---|
| `full_disks_never_expire_jobs` | The first restarted coordinator led without a majority for its count. Its later expiry waited behind a commit that needed the space | An expiry that waits 5 s within a term ends that term, and the next leader expires first |
| `full_disks_at_distant_sites_never_expire_jobs` | The takeover's query of 0.5 s timed out | It has 5 s if the leader has surplus jobs |
| `distant_key_holders_restart_with_former_policy` | The same with 2 s | It has 5 s |
| `leader_keeps_retained_job_count_without_majority` | A query without a majority changed nothing | It now ends the deletions |

That resignation was itself a regression (`resignation_deletes_submitted_origin`, by a third model tester): after a commit that was only slow, the next leader deleted the origin of a pending submission.
The leader now stays while a submission names a job. `test_a_slow_expiry_does_not_delete_a_job_that_a_submission_names` shows it, and the script passes.

The first version of the key holders' test passed without the fix, because the record had no policy yet.

**Open.** Every node still trusts the keys and token providers of its own `credentials.toml`, and status does not compare aggregators. `test_rolled_back_node_refuses_the_token_of_a_former_provider` is an expected failure.
Two of three replicas with the same former files are a majority, and cannot be told from a deployment.

**Tests.** `tests/deterministic/test_shared_settings.py`. Both scripts pass.

**Cost.** The key holders' leader sends each follower one request every 2 s, and so does a coordinators' leader with `retained_job_count`. With that setting, a takeover waits for one query, at most 0.5 s, or 5 s with surplus jobs.
A key holder's takeover waits at most 5 s, and only if its policy differs from the record's. A change of the policy takes one write, and the record has a new optional field.
Coordinators without a majority for the leader's count delete nothing.
