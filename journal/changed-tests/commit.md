# Tests that changed with the commit's path

| Test | Change | Reason |
|---|---|---|
| `coordinator/test_submission.py::test_a_model_that_would_fill_the_disk_is_refused_before_it_is_stored` | The accepted submission's reply must say `running`, not `queued` | A job that awaits no other now starts in the record of its submission. Before, a second record started it, so a leader that died between the two left it queued for a moment. That failed `test_failure_case_09` in 2 of 15 runs; that test is unchanged |
| `coordinator/test_submission.py::test_a_refused_submission_leaves_no_key_and_no_blob` | The job that fills the queue is submitted with `after_job_id` | It had been in the queue only between those two records |
