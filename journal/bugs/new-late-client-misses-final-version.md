# A client that returned late missed its job's final version

**Found by** a model tester of the clients. A client that lost contact before its job's end, and returned over an hour into the next job or during a later one, never installed the final version.
`--stop-after-job` exited with an error.

**Cause.** Aggregators knew only the current and the previous job, and the latter for an hour, since it might have expired.

**Fix.** When an invited client names another ended job, its aggregator asks the leader for it and loads its manifests. It asks again each minute, so an expiry releases the clients.
It loads one job at a time and keeps four, so clients cannot fill its memory. A client that has tried for an hour is sent to the current job, because the blobs may be lost.

**Tests.** `final_version_two_jobs_later` in `tests/client/test_job_end.py` fails without the fix, with one aggregator and with three. The two `ended_job` tests in `tests/aggregator/test_check_ins.py` check the limits.

**Cost.** One more request between nodes. An aggregator that has not loaded the job answers a download with 404 after 2 s, and the client moves on. Clients of more than four old jobs at once cause repeated loads.
