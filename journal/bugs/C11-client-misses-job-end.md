# Clients missed a job's end, or all later jobs

**Found by** model testers of the clients. With a queued job or one interruption, a client never installed the final version, and `--stop-after-job` went on to the next job or never exited. Nor did it exit
after a restart with a spent budget. A client without examples in one job joined no later one. A NumPy loss or example count ended the client.

**Causes and fixes.**

- Aggregators knew only the current job. For an hour they now tell a client that was invited to the previous one of its end, and serve its files. That needs no change in other clients.
  The leader's view names that job, so an aggregator that has restarted, or has missed the end, loads its history in the background. Until then it answers those clients with 503.
  [Later returns](new-late-client-misses-final-version.md) needed another fix.
- Only memory held "the end was announced". The record now does, until the final version is installed.
- A refusal prevented the very reply that names the job. The reply now has `refused_digest`. Withholding the refusal was rejected, because the leader need not invite a client without budget.
- "No examples" was sent as plain unavailability, which applies to every job. It is now `has_examples`, which applies to one.
- The learner converts every number that a trainer returns.

**Tests.** `tests/client/test_job_changes.py`, `numpy_scalars_of_a_trainer_become_python_numbers` in `test_learner.py`, and `invited_client_gets_the_final_version_after_the_next_job_has_started`
in `tests/aggregator/test_check_ins.py`. `tests/client/test_job_end.py` restarts a real aggregator between two jobs. Each fails without the fix. The six original scripts pass.

**Cost.** Three optional fields. A restarted aggregator reads the previous job's manifests once. The previous job's clients join the next one after their final download and up to 2 s.
