# E1: two jobs were admitted on one budget

**Found by** model testers, on six paths. One job then never finished.

| Script | Cause |
|---|---|
| `review/second_resume_skips_budget_check`, `leads/slow_clock_skips_resume_check` | A resumption was checked only after a later submission, by the leaders' wall clocks |
| `leads/concurrent_resume_shares_budget` | That check ran outside the submissions' lock |
| `review/job_after_paused_job_has_no_budget` | A paused job reserved against its continuation, but not against other jobs that awaited it |
| `leads/load_errors_release_reservation` | A running job reserved nothing while its clients could not load the model |
| `budgets/new_job_spends_reserved_budget` | A plan relied on the unreserved clients, and nothing kept the job off the others |

**Fix.** `state/admission.py` derives from the record alone which jobs may spend before another ends, and which were admitted since its pause. `CostForecast` predicts the costs from one snapshot,
for submissions, validations, resumptions and `budget show`. It also tests each running or queued job against the worst case of the admitted one. A new job awaits a job that fails this test, and a resumption is refused.
A resumption without a competing job asks no key holder, so a pause alone costs no job its budget.

**Tests.** `tests/coordinator/test_admission.py`. Its model calls the new functions, so it cannot run on 0.5.0, and the scripts are the evidence of the failures. The random test has 40 commands on fleets of 8 to 42 clients,
with retention, periods and a constant clock. It has no failover, because admission keeps nothing in a leader's memory. All six scripts pass.

**Still open.** A reservation estimates which clients a job charges, and a job that overlaps a few clients can charge them more. A continuation or a job with `min_updates = clients_per_round` then runs short.
Seed 93 is expected to fail. These seeds also chose the design:

| Design | Seeds in which a job ran short |
|---|---|
| The admitted job's cohort is on the other job's clients | 10 of 300 |
| And every reservation adds two standard deviations to its members in each group | 6 of 300 |
| **And all of the admitted job's spending is on the other job's clients** | 9 of 600 |
| And the other job must keep whole cohorts, not `min_updates` | 16 of 600: the new job waits more often, and then finds less than its plan |

A second attempt ran seeds 0 to 599 on later code. Its one adopted change refuses no job: several jobs can starve one only together, so the test is repeated with the others' worst case (seeds 7 and 248).

| Design | Seeds in which a job ran short | Admitted jobs |
|---|---|---|
| Before | 16 | 5,374 |
| **(a) The others' worst case in the test of a running job** | 10 | 5,380 |
| (b) A job is planned again if it would run short with the others' share of its clients four standard deviations higher | 14 | 5,301 |
| (c) As (b), with all their cohorts on its clients, and twice `budget_per_round` for each update | 7 | 5,080 |
| (a), (b) and that cost of an update | 2 | 5,075 |

None is exact. The last two assume that a job at the total limit spends nearly every budget, so they would refuse jobs that finish today, also in large fleets. An exact rule needs a limit per client and job that the clients enforce, which changes the job format.

Two uses of wall clocks remain, and neither decides a budget: the allocator's tie between equal priorities, and which four ended jobs the aggregators are told of without a lookup.

**Cost.** Jobs that ran together in 0.5.0 may now run in turn. A submission makes more requests to the key holders, concurrently.
