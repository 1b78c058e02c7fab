# D11: false statements about progress, and about the cost of faults

**Found by** a model tester in Chromium.

| Statement | Cause | Fix |
|---|---|---|
| "No problems" when the clients left after round 1 | No limit existed without a measured period | The [job's diagnosis](D10-status-says-no-problems.md) also uses the planned period |
| "Overdue" after a resumption | The wait counted from the last commit | It counts from the resumption |
| 51.9 s a round after one outage among 5 s rounds | Nothing was trimmed below five periods | The longest outage and the round after it are omitted, and trimming starts at three periods |
| An outage in round 1 cost nothing, and a permanent slow link a third of its cost | Round 1 had no period, and the median included the fault's rounds | Round 1 counts from the first assignment. The baseline is the median without faults, or T |
| "(running)" beside "halted"; "to the others" with no aggregator left | Fixed texts | They follow the diagnosis |
| The definitions of `participation` and `shaping` | They omitted the cap, and mentioned delays | Corrected |

**Tests.** `tests/coordinator/test_dashboard.py` in Chromium, `test_job_view.py`, `tests/deterministic/test_status.py` and `tests/simulation/test_report.py`.
On 4d3e2e4 the report had no cost, or the wrong one.

**Cost.** `report.json` gains `baseline_seconds`. The cost of a fault in round 1 includes that round's transfers, which no training hides.
