# H5: the dashboard showed budgets from before a submission

**Found by** a model tester in a browser: 7.85 left for 2.94, for up to 146 s. There is no script.

**Cause.** The next refresh waited 20 times the last one's duration, which an outage had made long.

**Fix.** A change of any job's phase starts a refresh, and figures that are 10 s old state their age.

**Test.** `tests/coordinator/test_dashboard_budgets.py`. **Cost:** one refresh per change while a dashboard is open.
