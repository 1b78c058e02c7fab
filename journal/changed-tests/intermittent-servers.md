# Server tests that failed only on a busy machine

The failures were provoked with a pytest plugin. It either pauses the event loop, executor threads, `fsync` and child processes at random ("pauses"),
or advances `time.monotonic` at random, which equals a pause of the whole process ("clock jumps"). The number is the longest pause or jump.

| Test or fixture | Cause | Failures before | Failures after | Change, and why it is as strict |
|---|---|---|---|---|
| `key_holder/service.py`: `run_key_holders`, which about 400 tests use | The leader compacts the cost ledger every 2 s of real time, so only in a slow run. `MemoryRecord` has no grace period and no fencing: an overlapping write deleted the compaction's root, and a former leader's compaction overwrote its successor's record. A compaction also changes `store.state`, which `test_merge.py` compares | 7 tests in one run (pauses, 2 s) | 0 of 470 with the product's interval at 1 ms | No compaction unless a test passes `compaction_interval_seconds`, as in every fast run. `test_cost_ledger.py`'s test of the compaction keeps its 0.01 s. `restart` awaits the former leader. `test_stated_epsilon.py` loses its own copy of this setting |
| `aggregator/test_cut_off_uploads.py::test_cut_off_aggregator_does_not_answer_received_to_a_stale_update` | The test removes aggregator-2 from the scripted leader's addresses. Aggregators register every second, so it could return and get the views | 2 of 2 (pauses, 2 s; jumps, 1.5 s) | 0 of 12 (jumps, 1.5 s) | The leader ignores registrations from the cut on. No assertion changed |
| `replication/test_service.py`: `find_leader` | It returned the first active leader. A candidate whose own promise was delayed then deposed that leader during the test's write | 1 in one run (pauses, 2 s) | 0 of 187 (pauses, 1 s) | It waits until all voters name the same leader |
| `replication/test_staggered_commit.py`, and every test that counts downloads | A round trip of 20 ms makes a peer distant, and it then gets small blobs with the record. The gate saw no download | 1 in one run (pauses, 2 s); the cause is inferred from the code | In the same 187 | `replication/conftest.py` fixes the round trip at 1 ms, as one test already did. Tests of distant peers set their own |
| `replication/test_leader_timeout.py` | A sleep of 1 s stood for the arrival of a heartbeat | Found by reading | In the same 187 | It waits until both followers have the timeout |
| `coordinator/test_service.py::test_failure_case_04_resources_level_off_over_300_rounds`, `issuer/test_revocation_sequences.py` | They took 212 s and 112 s with 14 workers on 6 cores, and the general timeouts are 240 s and 300 s | 1 of 1 and 1 of 4 (pauses, 2 s), while still making progress | Not repeated | The timeout is 900 s. Neither test is about a duration |
| `replication/test_read_errors.py::test_replica_starts_with_a_damaged_inode_of_a_referenced_blob` | The injected error applies to the blob's name, and the replica relocates the file. If the scrub, which runs every 2 s, preceded the download, it found the file intact, and nothing was downloaded | 1 of 4 (jumps, 1.5 s) | 0 of 24 (jumps, 1.5 s) | No scrub runs, as in every fast run. No assertion changed |
| `transport/test_downloads.py::test_failure_case_02_operator_download_resumes_on_the_new_leader` | During a transfer of more than 1 s the client polls the node's status, and the test's nodes answered 404 | 1 of 3 (jumps, 3 s) | 0 of 6 (jumps, 1.5 s) | The poll never starts, as in every fast run |
| `aggregator/test_concurrent_jobs.py`: `start_second_job` | Beside another job, an exchange returns after 0.2 s although the new job is still loading | 1 of about 30 (jumps, 3 s) | 0 of 132 (jumps, 1.5 s) | It waits for the load, except in the test of a job that is loading |

On a busy machine the two longest simulations took 230 s and 127 s of real time, against the default watchdog of 300 s. They have 900 s: `test_a_job_under_the_production_policy_commits_with_few_examples_per_client`
and `test_leader_and_aggregators_stay_once_congested_links_have_replaced_a_few_leaders`. Neither had failed, and their limits are in virtual time.
