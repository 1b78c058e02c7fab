# G2: three rounds of allocation rules left hung and slow jobs worse than in 0.5.0

**Found by** model testers, with `hung_job_takes_healthy_jobs_clients`, `slow_urgent_job_never_starts`, `slow_jobs_discard_each_others_loads` and `refused_updates_starve_job`.
The pages on [hung and slow jobs](r6-new-silent-job-takes-donor-minimum.md) and on [refused updates](r6-new-refused-updates-starve-job.md) describe how they showed.

**Cause.** A silent client stopped counting for its job at once. The job then had a deficit that only its own slowness or fault had caused, and the strongest claim to fill it.
The donor in turn took the silent clients, which discarded their loads. A donor also counted loading, hung and idle clients as replacements for its working ones.

**Fix.** A job's minimum is a lease (`coordinator/lease.py`), and silent clients count towards it until the lease ends.

1. A term ends after two timeouts without progress. Each further term that competes with another job has doubled timeouts, without a limit. The k-th backoff lasts 4k times the expired timeout.
2. Only a working client replaces a donor's working client. So a surplus is real.
3. After a failure, a job takes from a running term's minimum only if one of its calls has since returned.
4. Otherwise it transfers its silent clients to a job that has clients which it can use. Each one that loads there is a surplus, which the ordinary ranks move back, never-failed clients first.
   That happens in a retry, or at once if another client has finished.

**Why progress is bounded.** A job without progress holds a minimum for one term, and then waits for a backoff and for a commit of every other feasible job. Its share of the time falls as 1/k.
A job that would commit alone has longer terms until one covers its loads and steps, and tries the clients in the order of their last failure, so it reaches those that work.
It waits without a term only behind a job that commits, and that job has a last round. This is an argument, and the seeded tests are the evidence.

**Tests.** `tests/coordinator/test_allocation_progress.py` runs the allocator in virtual time, between simplified schedulers and clients. Three of its five properties fail with the previous allocator within 50 seeds.
The properties held for 2,000, 1,000, 600, 1,500 and 300 seeds, in the file's order. The longest wait was 4.4 hours, for a load of 200 s among failing clients. CI runs 27 seeds.
Every expected failure of `tests/deterministic/test_allocation.py` and `tests/coordinator/test_allocator.py` now passes.
`test_a_job_whose_clients_are_all_silent_leaves_a_healthy_job_its_minimum` forbade any move for 3,000 s, although only a move shows whether the other job's clients would work.
It still requires a commit in every second, and forbids a move before the first retry.
`test_two_slow_jobs_start_if_the_first_has_invited_all_clients` had never passed, and forbade a second move even after the first job's commit, when that job may take a blocked job's surplus. It now forbids one until that commit, and has earlier deadlines.

| Script | Result | 0.5.0 |
|---|---|---|
| `hung_job_takes_healthy_jobs_clients`, also for 480 s, with priority 2 and with 14 clients | The healthy job's longest commit gap is 2 to 5 s | 1 s |
| `slow_urgent_job_never_starts` | Version 1 after 88 s and 12 loads | The same |
| `slow_jobs_discard_each_others_loads` | Version 1 after 49 s and 125 s | 134 s and 143 s |
| `refused_updates_starve_job` | Version 5 within 121 s | It stalls |

| Failed attempt | Result |
|---|---|
| A job with `min_updates` silent and `min_updates` loading clients keeps both | A third job took a healthy job's minimum instead |
| A retry may take any client that failed in it | It took back the client that it had just transferred |
| A blocked job keeps its loaded clients first | The scheduler gave them the rounds of the slow members, which began their step again |
| A transferred client is replaced only while the job lacks clients | Failed clients returned as idle ones and filled the minimum, so the exchange never ended (seed 26) |
| Rule 3 applies only while a failed client is invited somewhere | A client that leaves a job during a hung step sends no check-in, so the retry took a healthy minimum (seed 90) |
| Rule 3 also applies to a job with `min_updates` working clients | One silent client cost a job with long rounds its share of the cohort |

**Open.** A call that never returns disables its client for every job, and the coordinator cannot tell a faulty client from a faulty job.
A job with only such clients therefore waits for a surplus, or for the end of the job that has the others: `test_an_urgent_job_replaces_deadlocked_clients_from_the_minimum_of_an_endless_job`.
A new job with a higher priority still takes a minimum before it has failed, if the clients suffice for only one.
A round that waits 12 periods for clients with spare budget can outlast a term of 8, and then loses a backoff. That was not reproduced.

**Cost.** With the shortest timeout of 30 s, beside another job:

- A job keeps silent clients from another's minimum for 60 s instead of 30 s.
- A job all of whose clients fail exchanges them only after 5 minutes. A silent load or step that lasts longer is discarded then, and succeeds in a later retry.
- If the clients suffice for only one job, a silent load above 60 s needs retries. In the model, loads of up to 400 s took 16 minutes in the median and 96 at most. 0.5.0 never interrupted them.
- Backoffs can exceed an hour. A pause and a resumption reset them.
- An exchange costs the donor the open rounds of the clients that leave. A hung load is replaced only after twice the median load.

The allocator and the lease have 688 lines. They had 592, and the aim of not exceeding that was missed. No format or protocol changed.
