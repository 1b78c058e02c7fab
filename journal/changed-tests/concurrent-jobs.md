# Tests changed for concurrent jobs

| Test | Change |
|---|---|
| `test_state.py`: one job runs, and a paused one keeps the others queued | It keeps only the job that awaits it. A third one starts |
| `test_commands.py`, `test_dashboard.py`: a second job is queued | It is submitted with `after_job_id` |
| `test_aggregator_disks.py` | The round is an argument. The case without an incomplete round passes none, and has no outage to query |
| `test_budget_planning.py`: a paused job reserves under a total limit | Replaced: it reserves nothing, and its resumption is refused. It still reserves against its continuation |
| `test_budget_planning.py`: two jobs' unseen updates | No longer expected to fail. Its clients report `remaining_total_cost`, as the shipped ones do |
| `test_fleet_sample.py`: only the latest four jobs keep their budgets | All recent jobs do, and four old ones. `first_version` has its own test, per job |
| `deterministic/checks.py`: a client never returns to an earlier job | Unless the test started the jobs as concurrent. New: no client is invited to two jobs |
| `deterministic/checks.py`: the record names a version's blobs | It follows index blobs, to which an ended job moves with its last commit |
| `benchmarks/promise_check`: a client never returns to an earlier job | Only to one that a later job of the client continues, or that had ended before its submission |
| `alerts_test.yml` | The series have `job_id`. New: paused jobs beside a running one raise no stall alert |
| `test_backup.py`: the record lists the job's blob | It follows the record's indexes, where every ended job now is, and verifies each blob |
| `test_job_commands.py`: a second job is queued | It is submitted with `--after`. A third one runs beside the first |
| `test_job_failures.py`: a job continues an earlier one | It waits until that one has finished, which it now does beside the paused job |
| `test_comparison.py`: the largest norm equals the paid cost | It is at most that cost, also without a difference, at three scales and both roundings |
| `test_an_evaluation_releases_its_finished_clients_once`, `test_an_evaluation_keeps_its_last_client_if_all_others_have_delivered`, `test_an_evaluation_takes_released_clients_again_if_their_updates_are_lost` | Deleted with the [release that they tested](../bugs/r6-G2-leases.md#failed-attempt-releasing-an-evaluations-delivered-clients). Two deterministic tests cover its regressions |
| `test_an_evaluation_with_a_hung_client_releases_its_finished_ones`, `test_an_evaluation_exchanges_a_finished_client_to_replace_a_hung_one` | Expected to fail without that release. Their assertions are the same. A model tester confirmed that the suite is as strict as before that release |
