# New: a job with a slow load or first step did not start beside another

**Found by** a model tester (`slow_load_job_does_not_start_beside_another`). Two jobs each needed four of eight clients. The second, whose model loads in 75 s, was at version 0 after 240 s and 11 loads. With 0.5.0 it started after 95 s.

**Causes.** A load or a step reports nothing until it ends, so its client is silent after one timeout.

- The [exchange](r6-new-exchange-takes-healthy-clients.md) gave those clients away.
- Without it, the job was blocked. That doubled the timeout, so its clients were no longer silent, and any job with an incomplete cohort took them.
- Two slow jobs took each other's loading clients every 30 s. The fix covers only jobs that each already have `min_updates` clients: [other slow jobs still lose their loads](r6-new-silent-job-takes-donor-minimum.md), as does a slow job with the stronger claim.

**Fix.** A job's `min_updates` longest-invited clients are reserved while one of them lags without having reported a step, or has worked within a timeout and its training time.
A blocked or infeasible job loses reserved clients only to another job's minimum. Before its first failure, a job with a reservation takes no reserved client that is silent or has reported no step.

**Rejected.** Counting a load as progress: a job whose loads hang would stay unblocked, and take another generation of clients at each timeout.

**Tests.** `test_a_slow_job_starts_beside_a_healthy_one` and `test_two_slow_jobs_start_together` in `tests/deterministic/test_allocation.py`. All six cases also failed without the exchange.
The simplified job's clients in `tests/coordinator/test_allocator.py` now report a pace, as a client whose update is refused does.

The script passes: version 1 after 88 s and 4 loads.

**Cost.** A job whose loads or first steps hang keeps `min_updates` of those clients until another job needs them for its minimum. That widens the [open starvation](r6-new-refused-updates-starve-job.md): in `test_two_jobs_exchange_the_clients_that_fail_in_only_one`, the two hung cases of seed 2 passed with the revert alone, and now fail like those of seed 0.
If another job does lack its minimum, a slow load still succeeds only in a retry. No format changed. [Leases](r6-G2-leases.md) have since replaced these rules.
