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
- If the clients suffice for only one job, a silent step above 60 s needs retries, and so do some loads (see below). 0.5.0 never interrupted a load.
- Backoffs can exceed an hour. A pause and a resumption reset them.
- An exchange costs the donor the open rounds of the clients that leave. A hung load is replaced only after twice the median load.

The leases took the allocator from 592 to 688 lines, and the rules for slow loads to about 770. The aim of not exceeding 592 was missed. No format or protocol changed.

## Healthy clients with slow loads

**Found by** a model tester, with the scripts below. All but the last were regressions of the leases, which recorded a load of over 30 s as a failure and ended the term at 60 s.

| Script | Fix | Result |
|---|---|---|
| `urgent_job_starves_after_clients_leave_during_load` | Rule 3 ignores a load whose client became absent while invited, or has loaded another model | Version 1 after 69 s (0.5.0: 68 s) |
| `slow_load_costs_job_its_priority_share` | A job keeps its share during its first load. A commit deletes the failure of a load that ran for at most twice the longest successful one | 13 updates a round, beside 3 |
| `mixed_load_times_take_healthy_jobs_minimum` | Beside a healthy job, a fast client is no evidence for rule 3 in the first term, unless it was invited as a replacement | The healthy job's longest commit gap is 9 s, and was 104 s |
| `two_slow_jobs_preempt_each_other` | A first term lasts 300 s while no client has loaded. Any term lasts twice the median load while a client loads | Version 1 after 78 s and 178 s, as in 0.5.0 |
| `three_slow_jobs_do_not_start` | A client that moves during a load sends no check-in until that load ends, so its new job was blocked after 10 s. It now counts as pending | Version 1 after 72, 180 and 286 s |

**Tests.** The last five properties of `test_allocation_progress.py`, each of which failed for all 27 seeds. All ten held for 300 seeds. In the model, a client that leaves a deadlocked load now sends no check-in, like a real one.

| Failed attempt | Result |
|---|---|
| A first-load timeout that renewals extend | A job whose loads hang kept its minimum for 570 s, and a viable job missed its 600 s (seed 5 of the deterministic test) |
| Only a job whose loaded clients are all replacements takes from a minimum | A job with four hung loads missed its 180 s |
| The rule for mixed load times also applies if no other job is healthy | Seed 16 of the deterministic test missed its 600 s |

One long timeout for every load was not tried, because two tests exclude it: a job must replace hung loads and commit three versions in 180 s, and one with two hung loads of four must let another commit in 90 s.

**Still worse than 0.5.0**, with expected failures in `tests/coordinator/test_slow_load_limits.py`:

- If the clients suffice for only one job, a silent load is discarded after 300 s, or 60 s after the job's faster clients have loaded. It succeeds in a retry.
- A job with fast and slow clients still takes a healthy job's minimum in its first retry, about 300 s after the fast loads, or earlier if a replacement has loaded.

**Open, as in 0.5.0.** The invitation of a client that moves during a load expires after 80 s of absence. If that load lasts longer, the new job can lose a backoff.

**Cost.** A job whose loads all hang keeps its minimum and its share for 300 s instead of 60 s, and exchanges clients after 9 minutes instead of 5.
One with some hung loads takes from a healthy minimum after 5 minutes instead of 30 s, unless a surplus client has loaded.

## Reloads, priorities and evaluations

**Found by** a model tester. All are regressions against 0.5.0, and each cause has a test in `tests/coordinator/test_slow_load_limits.py`.

**A reload** (`reload_after_restart_blocks_urgent_job`, `reload_after_restart_stalls_both_jobs`, `reload_after_restart_takes_healthy_minimum`). An invitation survives its client's restart with `load_seconds` and `pace` set, so no load timeout applied.
A reload of 75 s blocked its job, or made it take a healthy job's minimum.
The lease now times a reload like a first load, from the report that lacks `pending_bytes`. Only one reload between two deliveries counts, which bounds a crash loop. The scheduler reads neither new field. A hung reload now keeps its job's minimum as long as a hung first load.

**A first load's replacements** (`slow_load_drains_higher_priority_job`). Loading clients were silent after 30 s, and their replacement claim beat every cohort claim. A priority 0.1 job reduced a priority 10 job from 12 clients to 3.
During a first load, the rank of that claim now counts the silent clients, so beyond the minimum and its margin the priorities decide. A job whose loads all hang may get its replacements only after its first term.

**An evaluation** (`slow_evaluation_loses_clients`). Its only round reports nothing until both versions are evaluated, so its term ended after 60 s. The result took 523 s instead of 102 s.
An evaluation's first term now has the first load's timeout of 300 s, so a hung evaluation keeps its minimum for that long. A longer round still needs a retry.

**Results.** All five scripts pass, in one run each. The reloading job's longest commit gap is 75 to 79 s, and the healthy job's 3 s. The priority 10 job keeps 12 updates a round, and the evaluation ends after 102 s.
The properties of `test_allocation_progress.py` held for 300 seeds. No format or protocol changed.

**A download** (`slow_download_uses_up_first_load_timeout`, also a regression). The first load's 300 s ran from the invitation, so a load after a long download had only 60 s.
They now run from the client's last downloaded bytes, so a load that hangs after a download keeps its job's minimum for 300 s too. `test_the_first_load_has_its_whole_timeout_after_a_moving_download` shows it, and the script passes, in one run.

## Hung first loads and slow evaluations

**Found by** a model tester of those fixes. The first two rows were regressions of bbd3c01f and 656b78a1. The results are single runs on real processes.

| Script | Cause | Before | After |
|---|---|---|---|
| `hung_first_loads`, `hung_reloads` | Silent first loads filled a priority 10 job's cohort, so it had no claim on a priority 1 job's surplus | No commit in 178 s | A commit after 54 s and 44 s |
| `hung_evaluation_holds_finished_clients` | An evaluation kept its finished clients for its whole term | Training paused for the 141 s observed | Open: its fix is reverted, see below |
| `slow_evaluation_drains_higher_priority_job` | An evaluating client was silent after 30 s, and its replacement beat every cohort claim | A priority 10 job fell to 3 updates a round | It keeps 12 |
| `mixed_evaluation_takes_healthy_minimum` | A fast client was evidence that the slow ones hung | The healthy job's longest commit gap was 72 s | 2 s |

**Fix.**

1. In an evaluation's first term, a silent evaluating client is treated like a silent first load. It counts towards its job's share, and is not replaced from another job's minimum.
2. Beyond its cohort, such a job claims one client at a time, ranked by share and priority. In a first load it does so only if the other jobs' surplus covers its minimum.

**Tests.** The tests of `test_slow_load_limits.py` from `test_an_urgent_job_whose_first_loads_hang_takes_another_job_s_surplus` on, and the last property of `test_allocation_progress.py`. All properties held for 200 seeds.

The model compared the allocator of 932fb42f, which included the reverted release, with its predecessor and with that of 0.5.0, for a second job beside a healthy one: 200 seeds for each of 54 combinations of phase, slow or hung clients, and priority.
A slow evaluation of equal or lower priority, with equal speeds, is now within 30 s and one client of 0.5.0 in every seed. The comparison had no third job.
The healthy job's longest commit gap became over 30 s shorter in 178 runs and longer in 4, against the predecessor.

| Failed attempt | Result |
|---|---|
| Rule 2 without its condition on the surplus | With mixed load times, a fast replacement let the job take a healthy minimum in 9 more of 1,000 seeds. With the condition it is 3 |

Ranking the claim as `_COHORT` without the silent clients was not tried: every 30 s a slow job would replace its whole minimum again.

**Cost.** No format or protocol changed.

- A slow first load or evaluation with a much higher priority takes one more client of another job's surplus about every 30 s. A load of 100 s took 3 of 8.
- An evaluation whose clients all hang replaces them one at a time. With an equal or lower priority and no spare client, it waits for its retry, after about 9 minutes. It took about 2 minutes before, and 0.5.0 did not replace them from another job. `test_an_evaluation_whose_clients_all_hang_takes_the_surplus_of_a_job_of_equal_priority` is the expected failure.
- An evaluation with mixed speeds waits for its slow clients more often, instead of taking fast ones.
- An evaluation with some hung clients and a full cohort also waits for its retry, unless a higher priority gives it another job's surplus. In the model it ended after about 10 minutes, instead of 65 to 75 s before 932fb42f.

Each change of a timeout here has traded the slow case against the hung one: the leader cannot tell them apart, because a load and an evaluation report no progress.

### Failed attempt: releasing an evaluation's delivered clients

932fb42f also made an evaluation with a silent client release the clients that had delivered, and shrink its minimum and cohort by their number. Training then paused for 35 s, and a released client was a surplus that replaced the hung one.
A model tester found two regressions, both worse than that bug, so the release is removed.

| Script | What happened | Cause | Test in `tests/deterministic/test_allocation.py` |
|---|---|---|---|
| `delivered_members_are_withheld_from_other_jobs` | After a pause of the evaluation, or 3 s of unavailability, no job could have its delivered clients until it ended | Every delivered client outside `clients` counted as released, so its reports were dropped, although aggregators still invited it | `test_a_resumed_evaluation_withholds_no_delivered_client_from_an_urgent_job` |
| `released_private_clients_never_resend` | After an aggregator's restart, a private evaluation fell from 3 of 4 updates to 0 and stayed there | A released client [declines the job](r6-new-decline-with-paid-update.md), because one update exhausts its budget | `test_a_private_evaluation_with_a_silent_client_regains_an_aggregator_s_lost_updates` |

Both tests fail with the release. Both scripts pass without it, in one run each. **Wrong guess:** that a released client can always return. No test of the release had a budget, and the model's `member_ids` is always empty.

**The other rules are kept.** `hung_first_loads`, `slow_evaluation_drains_higher_priority_job` and `mixed_evaluation_takes_healthy_minimum` pass without the release, in one run each.
In 540 model runs with slow or hung evaluating clients, the evaluation ends over 30 s later than under 0.5.0 in 4, and earlier in 111. Against the predecessor of 932fb42f it ends later in 84, mostly with hung clients, and earlier in 48.
The healthy job's longest commit gap is over 30 s longer in none. A full revert would restore two regressions that need no fault.

**Open.** An evaluation with a hung client keeps its finished ones for 300 s, and `hung_evaluation_gets_replacement` did not end in the 200 s observed.
`test_an_evaluation_with_a_hung_client_releases_its_finished_ones` and `test_an_evaluation_exchanges_a_finished_client_to_replace_a_hung_one` are the expected failures.

## A term that ended before the replacement, and one that refused work extended

**Found by** two tests of `tests/deterministic/test_allocation.py`, after an unrelated write had shifted their schedules. Both causes are older. Only the first was run on real processes.

**Hung members** (`test_an_urgent_job_replaces_faulty_idle_clients_with_those_of_another_job[hung_round]`). A round replaces a member after 10 periods, which is 100 s before the first paces. The term ended 60 s after the replacements' loads.
The job was therefore blocked within seconds of the replacement, and lost the clients that it had not been allowed to use. The test had passed by that margin.
A term now starts its timeout only after that of the round's first members, if the round has an update, and the ready clients reach `min_updates` and include a non-member. Later members' timeouts do not count, so the term stays bounded.

**Invalid updates** (`test_every_viable_job_finishes_among_random_jobs_and_clients[16]`). Every update of a job was refused, but restarted and new clients repeated their steps, and each step counted as progress. A term with a timeout of 120 s lasted 407 s, while the viable job waited for its retry.
Once a round has refused the values of `min_updates` updates and accepted none, later loads and steps no longer extend the term.

| Test | Seeds | Failures before | After |
|---|---|---|---|
| Hung members | 0 to 7 | 7 | 0 |
| Random jobs | 12 to 36 | 1 | 0 |

**Further tests.** `test_replacements_wait_until_the_first_timeout` and `test_steps_do_not_extend_the_term_of_a_job_with_only_invalid_updates`.

**Failed attempt.** Without the condition of one update, members with steps above 100 s were replaced just before they ended: `test_a_slow_job_starts_beside_a_healthy_one[10-slow_step]` failed for seeds 0 to 5. A shorter member timeout was not tried, for the same reason.

**Unchanged.** A first round without any update cannot tell slow members from hung ones, so its term can end before their replacement. Seed 3 of that slow test misses its 180 s, as before, and is an expected failure.

**Cost.** No format or protocol changed.

- **An open regression,** which a model tester found with `hung_job_starves_healthy_job`. If the replacements hang too, in calls that never return, they are lost to their former job, which halted for over 220 s in 4 of 4 runs instead of 60 s.
  With healthy replacements the urgent job committed after 126 s, and before not within 322 s. The leader cannot tell the cases apart before it assigns the round, so the fix was kept.
  `test_an_urgent_job_with_one_working_client_leaves_a_healthy_job_its_minimum` is the expected failure.
- If one member is fast and the other clients need over 10 periods, the replacement restarts the slow steps, as in a job that runs alone.
- If a round's first `min_updates` updates are all invalid, a valid one must arrive within one job timeout. Otherwise the job is blocked, and needs a retry if another job takes its clients.
