# Tests that changed with the commit's path

| Test | Change | Reason |
|---|---|---|
| `coordinator/test_submission.py::test_a_model_that_would_fill_the_disk_is_refused_before_it_is_stored` | The accepted submission's reply must say `running`, not `queued` | A job that awaits no other now starts in the record of its submission. Before, a second record started it, so a leader that died between the two left it queued for a moment. That failed `test_failure_case_09` in 2 of 15 runs; that test is unchanged |
| `coordinator/test_submission.py::test_a_refused_submission_leaves_no_key_and_no_blob` | The job that fills the queue is submitted with `after_job_id` | It had been in the queue only between those two records |
| `deterministic/mutations.py`: `second_release`, `release_is_not_durable` | They patch the renamed lines | The key holders stage a change, and flush it afterwards |
| Faults at the step `seal.selected` | No test changed, but the step now precedes the selection's requests, so a fault there hits the selection and the reduce | A masked round sends both together. `seal.range_reduced` still follows an acknowledged selection |
| `aggregator/test_sum_privacy.py::test_a_site_s_sum_refuses_a_repeated_part_and_names_it` | The copy has a name that sorts last | The tree no longer rotates with the round, and the test needs the real aggregator as the root of its site |
| `key_holder/test_mask_threads.py` | It waits for twice as many calls of the background threads | With a full pass of masks, which the test now shortens to two, each thread takes half of them through all segments. The limits on the threads are unchanged |
| `audit/test_privacy_checks.py`, the test of missing masks | It plants its zeros in `KeystreamReader` | The key holders read masks with it |
| `codec/test_stripes.py`, `audit/test_privacy_checks.py::test_wrong_divisor` | They use `locate_runs` and `compute_mean` | A mean is gathered by range in block order, no longer scattered by stripe. The expected values are the same |
| `deterministic/test_successive_congestion.py::test_only_a_leader_without_a_late_heartbeat_resets_the_timeouts` | Replaced by `test_a_version_resets_all_timeouts_only_if_a_majority_was_on_time`, on a simulated cluster | Its rule was the [bug](../bugs/new-successive-congested-leaders.md): lateness at one follower must not keep its timeout. Lateness at both still does |
| `coordinator/test_corrupt_blobs.py::test_no_grid_is_computed_from_bytes_that_change_after_their_verification` | It damages the blocks in `Submission._add_grid` | The submission no longer calls `add_grid`. The situation and the assertions are the same |
| `replication/test_distant_peers.py::test_prefetched_blobs_arrive_in_ranges_while_another_write_announces_its_own` | Its wrapper passes `slots` on | `download_rest` has that new parameter |
