# New: a queued job did not name the paused job that blocked it

**Found by** a model tester, as a lead without a script.

**Cause.** The status named only the first awaited job. That could be running or queued, while another or an indirect one was paused.

**Fix.** It names a paused predecessor first. The job still waits: the paused one keeps its reservation until an operator resumes or cancels it.

**Test.** `test_a_queued_job_names_the_paused_job_that_blocks_it` in `tests/coordinator/test_admission.py`.

**Cost.** None.
