# New: a hung or slow job takes the clients that another job needs

**Found by** a model tester. All three are regressions from 0.5.0, and lose no data.

| Script | Situation | Result | 0.5.0 |
|---|---|---|---|
| `hung_job_takes_healthy_jobs_clients` | Two jobs each need four of eight clients. The steps of the earlier job, or of one with priority 2, hang | The healthy job had no commit for 129 to 150 s, until the run ended | A gap of 1 s |
| `slow_urgent_job_never_starts` | The same fleet. The second job has priority 2, and loads in 75 s | No version after 240 s and 40 loads. The healthy job stalled for 62 s | Version 1 after 88 s |
| `slow_jobs_discard_each_others_loads` | Two jobs that load in 75 s are submitted 20 s apart, and each needs four of 12 clients | Neither had a version after 260 s | 134 s and 144 s |

**Causes.** A load or a step reports nothing until it ends, so after one timeout its client is silent, and leaves `client_count` in `coordinator/allocator.py`.

1. `_plan_moves` ranks the replacements as the job's minimum, which beats a donor's minimum by priority or by submission time. It requires no evidence that the clients, rather than the job, are at fault.
2. The donor is then below its own minimum, so it takes the silent clients despite their [reservation](r6-new-slow-load-loses-clients.md), which discards their loads.
3. The guard between two slow jobs applies only to a receiver that already has a reservation. A moved client ends its old load first, so it is silent again within a timeout, and moves back.

**Fix.** [Leases](r6-G2-leases.md), with their cost. All three scripts pass. The rest of this page describes the rule that they replaced.

**First fix, for a job without the higher priority.** If each of its `min_updates` or more present clients lags or has never delivered, it takes nothing from a donor's minimum.
`hung_job_takes_healthy_jobs_clients` passes with its defaults: the healthy job's longest commit gap is 2 s. Its options and the other two scripts were not rerun.

**It left open** a hung or slow job with a higher priority, and cause 3. A hung job also escapes the rule while it holds a client that has delivered and does not lag.

**Cost.** An earlier job all of whose clients fail no longer replaces them from the minimum of a job of equal priority, which widens the [open starvation](r6-new-refused-updates-starve-job.md). No format changed.

**Failed attempts.**

| Rule | Result |
|---|---|
| A job with `min_updates` present clients takes nothing from a donor's minimum | The first two scripts pass. Two cases of `test_an_urgent_job_replaces_faulty_idle_clients_with_those_of_another_job` fail, and seeds 5, 8, 13 and 48 of `test_two_jobs_commit_if_the_clients_that_work_in_each_suffice_for_both_minima` |
| The same, unless its priority is strictly higher | Seed 8 fails. The fix therefore exempts a job with a working client |

The urgent job's test requires three versions within 180 s of loads that hang, which the coordinator cannot distinguish from slow ones until those end.

**Tests.** In `tests/deterministic/test_allocation.py`: `test_a_job_whose_steps_hang_leaves_a_healthy_job_its_minimum`,
`test_a_slow_job_with_a_higher_priority_starts_beside_a_healthy_one` and `test_two_slow_jobs_start_if_the_first_has_invited_all_clients`.
