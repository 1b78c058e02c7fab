# G2: a job that could not commit starved the others, and jobs passed clients back and forth

**Found by** model testers of scheduling, budgets and the core.

| Script | How it showed | Cause |
|---|---|---|
| `scheduler/job_that_cannot_commit_keeps_clients` | The second job stayed at version 0 | "Blocked" was a list of three causes. It lacked outages, refused updates and hung trainers |
| `budgets/job_waiting_for_budget_starves_others` | The waiting job took its clients back every 10 s | It was blocked only while it had them |
| `scheduler/load_errors_starve_urgent_job` | Priority 100 got no able client | Four weak phones declared the model unusable, for good |
| `suspended_clients_starve_urgent_job` | The same | Vanished clients counted for their whole suspension, and hung ones for ever |
| `scheduler/dead_clients_move_between_jobs` | A job that could never start took all clients every 20 s | Absent clients were moved, with a report of age 0 |
| `scheduler/clients_moved_during_commit_serve_two_jobs` | 100 switches in 60 s | A cohort that was chosen before a move was recorded after it |
| `scheduler/key_holder_outage_stalls_plain_job` | A plain job replaced no member | A masked job's unchecked uploads were an outage of every job |

**Fix.** The list is gone. A stall detector, which [leases](r6-G2-leases.md) have since replaced, measures progress: downloaded bytes, a finished load, steps, uploads, updates and the steps of a seal.

- A client that owes work and reports none for a timeout no longer counts, so its job takes another. The timeout is four periods, a slow load, or 30 s.
- A job that had the clients for a round and makes no progress for two timeouts is blocked. So is one that cannot replace its silent clients.
- It is retried after 8 timeouts, then 32 and 128, or an hour if that is shorter. A retry takes only the minimum, and has doubled timeouts, because a load or a step is silent until it ends.
- A retry waits for the end of an outage, and for a commit of every other feasible job. A backoff alone gives no bound if those have long rounds, or many jobs retry.
- Only the work of three generations of clients counts in one attempt. A fleet's turnover would otherwise look like endless progress.
- Only present clients move, with their report's age. The allocator checks every record's new members against the other jobs before they are announced.

**Found afterwards** by seed 16, with three stalled jobs. A job whose hung client vanished had the short timeout of an idle job, its retry took the same client again, and the fleet was unused while all jobs were blocked.
A job now takes its failed clients last, and skips its first backoff if no other job can commit.
If another job took the silent clients first, the stalled one took them back as replacements. It is now judged as soon as they fall silent.

**Rejected.** The scheduler's class `stalled` begins after 5 s while no period is known, so it would take a slow first step for a stall.
One table of all clients would have replaced each scheduler's. The allocator already sees every other way into a job, so it now checks the last one.

**Tests.** `tests/deterministic/test_allocation.py`, with a seeded test of random jobs and clients. In `tests/coordinator/test_allocator.py` the case "blocked" set the deleted flag.
It now has an outage, with the timing and assertions of 0.5.0, for which a job in an outage takes no client. A separate test bounds what a job takes that stalls without a known cause. All scripts pass, with each cause of the first.

**Cost.** A job that cannot commit holds or takes clients for 30 to 70 s with short rounds, or for up to nine periods, and again at each retry. A full spool, a budget shortage and load errors
used to block it at once. If another job lacks its minimum, a load or a first step that is silent for longer than the timeout succeeds only in a retry. A new leader forgets the backoffs. No format changed.
