# G9: an evaluation ended the clients of a running job

**Found by** model testers of the clients and of suspected losses, with `clients/evaluation_ends_javascript_clients` and `losses/evaluation_stops_clients_of_running_job`.

**Cause.** The JavaScript client exited on any refusal, and `--stop-after-job` at the end or refusal of any job.

**Fix.** Neither exits while another job that it has trained is open. It exits when that job has ended too. The JavaScript client never exits for an evaluation,
and sends `declined_job_ids` and `other_job_rounds`.

**Tests.** `tests/client/test_stop_after_job.py` and `tests/javascript/jobs.test.mjs`. Both scripts pass.

**Cost.** A client whose own job stays paused keeps running.
