# H9: a job cancelled after 76 s took "0 s", and a fault in the last download was "Not measured"

**Found by** a model tester of the dashboard, without a script.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| "0 updates in 0 s" | The time ends at the last commit, and the status has no time of cancellation | The page says "committed no round", or "up to its last commit" | `test_cancelled_job_states_no_time_as_its_whole_duration` |
| "Not measured" in report.html | A fault after the last round read like one after which the run stalled | A finished run says "Delayed no round". The delay of the last download is still not measured | `test_fault_after_the_last_commit_has_an_unknown_cost_only_if_rounds_remain` |
| A note said that a paused job reserves | It reserves only against the jobs that await it | The page and the API's description name running and queued jobs | `test_a_paused_job_reserves_nothing_and_resumes_only_if_its_budget_is_left` has the behaviour |
| Clients that were enrolled a minute ago were absent "for a week" | The wording of `not_seen` | They "have not checked in with a valid token in the past week" | `tests/deterministic/test_funnel.py` has the count |
| The gain chart's axis was stale | A chart was drawn again only if its series changed | It also follows the latest version | `test_the_axis_of_a_chart_follows_the_latest_version_without_a_new_point` |

There is no cost.
