# New: `FedlapSpoolNearlyFull` was silent while one job's uploads were shed

**Found by** a model tester, from the code. With two jobs, one was refused while less than half of the spool was reserved.

**Cause.** The rule compared only the spool's total with its limit.

**Fix.** It also fires after five minutes of refusals with the reason `overloaded`. A gauge per quota was rejected: a quota of 2.5 updates sheds at 80%, and a paused job may exceed its own without harm.

**Tests.** `test_spool_alert_reads_a_series_that_rises_when_one_quota_sheds_uploads` in `tests/aggregator/test_concurrent_jobs.py`. It does not evaluate PromQL.
In one run of `promtool test rules`, continuous refusals fired the alert, a single burst did not, and a full spool with refusals fired it once.

**Cost.** The warning for a quota comes after the shedding has begun. A spool that keeps failing its writes fires it too.
