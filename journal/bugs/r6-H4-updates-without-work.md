# H4: a private job spent its budget on updates without work, with "No problems"

**Found by** a model tester of the dashboard, without a script: 90 clients whose `train_step` raises, in 30 rounds of 75 at epsilon 8.

**Cause.** Such a client sends zeros, so that its failure stays private. Nothing read the summed share of real steps as a fault, and the dashboard took a share of 0 for unknown.

**Fix.** `JobQuality.warning` says so once the pooled share is within three standard errors of 0, and as many below a half. It uses only released sums. `job status` prints it, and `cluster status`
and the dashboard have the notice `updates_failing`. The job does not pause.

**Tests.** `test_quality_reports.py`: that job's statistics warn from round 10 at the latest, and those of a half-filled job never do. It was not repeated in a browser.

**Cost.** A job whose real steps were too few to stand out from the noise [got the warning too](r6-new-false-warning-of-no-work.md).
