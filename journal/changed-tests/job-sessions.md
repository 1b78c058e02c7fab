# Checks that job sessions changed

All are in `tests/aggregator/`.

| Test | Change |
|---|---|
| `no_version_is_announced_before_the_aggregator_can_serve_it` | The exchange names the job in `unadopted_job_ids` instead of failing. The client must still get version 0 |
| `aggregator_that_missed_the_end_of_a_job_never_denies_a_counted_update` | For an expired job both aggregators now answer 403. One of them used to keep its catalog and answer `counted`. Neither denies the update |
| `invited_client_gets_the_final_version_after_the_next_job_has_started` | The hour for the previous job is gone. The job leaves the view instead, with the same expectations |
| `ended_job_is_announced_until_it_expires_or_the_install_times_out`, `downloads_of_an_ended_job_stop_after_its_expiry` | A later ended job pushes the job out of the view, instead of a patched constant |
| `clients_that_name_many_ended_jobs_fill_a_bounded_cache` | It drives a real aggregator instead of the deleted cache, and also checks the order of eviction |
| `a_cancelled_job_is_announced_as_finished_and_a_paused_one_is_not` | The view lists the job as ended, as a real leader's does |
| `an_uninvited_client_gets_the_leaders_decision` | The first contact keeps the other job's `contributed_rounds` |
| `one_clients_early_check_ins_do_not_delay_other_uninvited_clients` | The rate of 1 a second is a running job's demand |
| Those of `test_capacity.py` and `test_spool_damage.py` that compare incarnations | They compare the job's |
