# D3: a stricter policy did not apply

**Found by** model testers of budgets, of enrolment and of earlier leads. Each script passes now.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `budgets/plain_job_survives_policy_change` | 342 more versions from plain updates | The leader watched only masked jobs | It compares a plain job with the policy when the job starts or resumes, and every few seconds. A higher minimum sum size pauses it too |
| `budgets/cluster_leaves_loopback_with_unstated_epsilon` | The demo's `inf` left loopback | The check read the limit per job, which a total limit caps | It reads the stored `max_epsilon` |
| `access/bootstrap_period_overrides_stricter_policy` | Clients refused every job | The bootstrap file's period always won | The issuer's wins if it contains whole periods of the file's. `set-policy` names the file |
| `leads/eligibility_raises_default_delta` | Delta 1e-6 for 8.3e-7 | The eligible count replaced the enrolled one | The reply keeps both |

**Tests.** `tests/coordinator/test_masked_rounds.py`, `tests/operations/test_demo_policy.py` and `tests/coordinator/test_budget_periods.py`.

**Cost.** One request to the key holders per running plain job, every few seconds. The job never waits for the answer, so it runs on while they are unreachable, and for one request after a resumption.

`leads/eligibility_raises_default_delta` once timed out in `key-holder enrol` on a busy machine, and passed when it was rerun. Enrolment has not regressed: in two alternating runs,
20,000 clients took 12.6 and 15.1 s of CPU time with 0.5.0, and 13.6 s both times with this release.
