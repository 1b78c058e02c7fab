# New: `--stop-after-job` replaced a finished job's model with that of a cancelled one

**Found by** a model tester of the clients' fixes, with `cancelled_job_replaces_finished_model`.

**Cause.** A regression of [the fix for evaluations](r6-H3-contradictions.md): before its exit the client reopened every job that it had trained and that had ended.

**Fix.** The end of a training job supersedes the jobs that have already ended, in both clients. An evaluation's or a refused job's does not.

**Tests.** `test_client_keeps_the_model_of_the_training_job_that_ended_last`, and one in `jobs.test.mjs`. The earlier fix's test used a second training job, and so required the bug. It now uses an evaluation, as its script does. The script passes.

**Cost.** None.
