# Tests that changed with the key holders' workers

| Old test | New test or change | Reason |
|---|---|---|
| `key_holder/test_mask_threads.py::test_only_a_new_leader_sums_the_recorded_masks_on_more_than_two_threads` | Deleted. `key_holder/test_task_queue.py` has the order of the work, and `test_workers.py` the number of processes | No limit on background threads remains. Every leader uses all workers, and verdicts come first |
| `key_holder/test_mask_threads.py::test_requests_that_time_out_generate_each_mask_once` | `key_holder/test_workers.py::test_requests_that_time_out_or_are_cancelled_generate_each_mask_once` | It also repeats hints |
| Loops over `add_pending_masks` in `test_release.py`, `test_descriptors.py`, `test_randomness.py` and `test_cost_ledger.py` | `KeyHolders.wait_for_workers` | The workers sum continuously. In `test_lost_blob_of_one_job_blocks_no_other_and_keeps_its_released_costs` the call returns only once the other job's masks are summed, which replaces the assertion that a pass ran |
| `test_release.py`: `hints_do_the_work_ahead_and_change_no_verdict_or_sum`, `repeated_request_opens_no_envelope_again`; `aggregator/test_masked_uploads.py::test_the_key_holders_get_a_hint_while_the_body_is_arriving` | They patch `workers/tasks.py` | Envelopes are opened there |
| `test_descriptors.py::test_sums_of_a_block_that_exceeds_the_memory_are_computed_on_demand`; `transport/test_request_body.py::test_downloads_share_the_socket_memory_and_release_their_limit` | They patch the container's limit | It replaced the host's memory |
| `test_randomness.py::test_each_segment_has_its_own_noise`; `aggregation/test_evaluation_sets.py::test_a_release_withholds_the_salts_and_without_noise_a_set_below_the_minimum_sum_size` | They use `PartialSum`, with the same assertions | `MaskSegment` is deleted |
| `coordinator/test_dashboard_budgets.py` | It needs two slow refreshes before the interval grows, and asserts that the second is not delayed | One slow refresh may be an outage |
| `deterministic/environment.py` | The key holders start no process | A process does not run on virtual time. The thread takes its tasks |
