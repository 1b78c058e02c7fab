# The promise check

## Problem

The unit tests and the audit of `fedlap simulate` were written beside the code, so they share its
assumptions. The coordinator and the client had not been reviewed at all. The promises needed a checker
that was written from the documents alone, and a workload that nobody had tuned the code to.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Workload | Rounds of about 0.25 s on 1,000 parameters: commits take a large share of the time, and the checker can decode every patch in plain Python | Realistic rounds: a random fault almost never meets a commit |
| Evidence for "durable before announced" | Each watcher records until when its disk *lacked* a version. A version may be lacked after its announcement by a minority only | When a disk first *held* it: a watcher that is starved or paused then reports false violations. The negative form also covers writes that a later power loss undoes |
| When a version is announced | The first check-in reply or final upload answer that implies it | Check-ins alone miss an early `counted` or `stale` |
| P3 | The trainer hashes its own tensors at each round's start, and computes its own provisional block | The client's reported checksums are the claim under test |

A wrong guess: pauses were expected to make shipped clients stale. Five runs gave 3 `stale` answers to
them, because a client drops its update on seeing the version. The resync check was almost vacuous, and
only the statistics line showed it. The devices now hold 8% of their updates back: 19 per run.

The first count of "crashes during a commit" included replicas that were fetching blobs during recovery.
It now counts only replicas that were up to date.

## Findings

No run violated P1 to P4. One wrong answer was found by reading. The other findings stop a job or a process.

| Finding | Found by | Fix |
|---|---|---|
| A pace of 5e-324 s from one device made its slowness 0, and the leader divided by it. Every successor got the same report | Reading, then a test | Slowness and times are clamped |
| Extreme paces drove `block_seconds` to infinity. It was replicated as `null`, which no later leader could decode: a permanent outage | The same test | The same clamps |
| `manifest_version` of 10^400 overflowed a float in the leader | Reading | Bounded in the message |
| One device set a round's deadline: 6 minutes, for rounds of 0.2 s | First run | A median needs three reports |
| After a cohort change, the median of two slownesses rescaled every block 270-fold | Two 15 s gaps in a run that *passed* | The rescale needs three reports too |
| The first fix exempted cohorts of at most three. While the devices restarted, the cohort shrank to three, and one rate of 1 B/s gave a 12-minute deadline. A second run stalled in a cohort of three | Seeds 4 and 20, which pass since | The exemption depends on the job's `clients_per_round` |
| A round below `min_updates` was extended by a constant. A needed client whose estimate did not fit, for example after a pause, never trained and never corrected the estimate | Reading | Extensions double from the fourth on, and the client counts each as a skipped round |
| A cohort above its limit computed a negative number of additions, and the slice `[:-k]` added nearly every ready client | Reading | Clamped at 0 |
| An aggregator that missed a job's last view answered `round_closed` to an update that had counted | Reading | 403 when the outcome is unknown |
| An upload of a cancelled job got 503 until another job started, so its client kept retrying | Reading | The view lists ended jobs |
| A full disk ended the client | Known | It gives up its invitation and retries |

Considered and rejected: sealing a round after ten times the time to its latest delivery, whatever its
deadline. It would bound the effect of any false report, but it would also cut off honest clients in a
fleet in which most have few examples and deliver early.

## Can it fail?

Besides the 15 falsified records in `tests/promise_check/`, five bugs were planted in a copy of the product.

| Planted bug | Result |
|---|---|
| The leader does not wait for its followers | 40 violations in 40 versions: P1, a majority lacked an announced version |
| The seal keeps a retry that reached two aggregators | 91 violations: P2, a client counts twice |
| The client ignores `stale` | 1 violation: P4, no resync |
| The provisional block survives a round too long | 110 violations: P3, a wrong block |
| No `fsync`, then a power loss of all three coordinators | All 150 versions were gone: P1, the history is incomplete |

## Results

[docs/guarantees.md](promise-check.md#results-of-release-030) has the figures of the final code.

### First check, after the fixes above

| | One busy 32-core machine | Six virtual machines |
|---|---|---|
| Runs | 20 seeds: 1, 3 and 5 coordinators, with and without overlap | 2 jobs: 3 coordinators, 2 aggregators, 1 client host |
| Faults | 686 kills, 576 pauses, 213 wiped and 242 rolled-back disks | Power loss of all coordinators (15), one coordinator (20), an aggregator (1) and the clients (4); 7 partitions, 5 pauses, 1 replaced leader |
| Coordinator restarts; of these, crashed during a commit | 509; 158 | 64; 37 |
| Versions recomputed | 2,890 | 1,500 |
| Updates created; counted | 19,156; 13,027 | 9,036; 6,594 |
| Upload answers checked, with the final replay | 66,281 | 30,757 |
| `stale` answers to shipped clients | 383 | 210 |
| Violations | 0 | 0 |

The coordinators' disks were capped at 200 or 400 operations per second. Blocks had 1,000 parameters, and 2.2M
in one local run. Of the 15 power losses of all coordinators, 12 met a commit. The leader alone lost power at
least four times.

The longest pause between two versions on separate machines was 37 s. Six power losses fell into it, 7 s
apart, and a start on the capped disks can take that long. With three coordinators, each restart during
another's recovery makes both wait.

### Repeat at commit 025b1ab

On six machines, 400 versions with 2,560 updates were recomputed, under 7 power losses, a partition and a pause.
There was no violation.

### Repeat at commit c149e7d

A model that had not written the code read `git diff b5deeb5 c149e7d -- src` against P1 to P4, and ran the check
unchanged. No run failed, and the product was not changed.

| Change | Why it keeps the promises |
|---|---|
| Staggered replication | It only delays requests, by at most 8 s. The majority rule is the same |
| Early writeback | `fsync` still decides durability and reports errors |
| Packed partial sums | Shift plus width is at most 64 for every int64, and a malformed tile fails the seal |
| Small transfers on the event loop | The same consumers run in the same order. A slow spool disk now blocks the loop, which costs time |
| Weights and saturation | Every divisor is positive, the weights are clamped before they are replicated, and a seal still needs `min_updates` |

The first job with large blocks had only 3 crashes during a commit, so a second one ran with half the disk
rate. It had 10.

The job with small blocks passed, but paused for 51 s after version 779 and for 62 s after version 961, in rounds
of about 0.4 s. The first pause fell into the replacement of a coordinator, and the second had no fault. The first
guess, a deadline from extreme reports, was wrong. Both rounds had two valid updates, and the third came from a
shipped client whose jump patches of about 2 kB took up to 43 s each. From about version 550 on, two of the four
shipped clients were behind most of the time.

| Version of an uncached revision | 100 | 301 | 602 | 999 |
|---|---|---|---|---|
| Build time on an idle aggregator | 0.24 s | 0.48 s | 1.31 s | 2.19 s |

The cache holds 8 times the model, here 12 files, so a build fetches the block's whole patch chain again, one patch
after another. Builds run one at a time, and continue after their caller has timed out. The raw clients request
about 1.5 random old revisions per second, and a jump patch needs up to two more builds. That this queue caused the
delays is an inference: its length was not recorded. The code is older than the reviewed changes. It was left as it
is, because it costs only time and a job of 300 rounds on 30 blocks has chains of 10 patches. Concurrent fetches,
and dropping builds that have no caller, are the untried fixes.

### Release 0.1.0

This checker decoded patches itself. It has since been merged with the audit.

| | One 4-core virtual machine | Six virtual machines, small blocks | Six virtual machines, large blocks |
|---|---|---|---|
| Runs | 18 seeds: 1, 3 and 5 coordinators, with and without overlap | 1 job | 2 jobs |
| Parameters per block | 1,000 | 1,000 | 9M (`submit --parameters`) |
| Cap on the coordinators' disks | None | 300 operations/s | 60 and 30 MiB/s |
| Power losses | None | All machines (1), all coordinators (6), the leader (5), a follower (1), an aggregator (1), the clients (1) | All coordinators (8), the leader (4), a follower (4), an aggregator (2), the clients (1) |
| Other faults | 374 kills, 308 pauses, 116 wiped and 131 rolled-back disks | 5 partitions, 5 pauses, 1 replaced leader | 2 partitions, 2 pauses |
| Coordinator restarts; of these, crashed during a commit | 271; 69 | 26; 8 | 32; 13 |
| Versions recomputed | 2,700 | 1,000 | 150 |
| Updates created; counted | 18,385; 12,571 | 5,651; 3,908 | 1,050; 834 |
| Upload answers checked, with the final replay | 62,526 | 21,524 | 12,667 |
| `stale` answers to shipped clients | 451 | 99 | 0 |
| Longest time between two versions | Not measured | 62 s | 29 s |
| Violations | 0 | 0 | 0 |

The six machines are three coordinators, two aggregators and the clients' host. Each has 2 cores, except that
the clients' host has 8 for large blocks. A power loss drops unsynced writes, and the disk caps lengthen commits.
A large block's master copy has 36 MB, so its commits use staggered replication, and its transfers use worker
threads.

The check runs one job at a time and tears no disk sector. It recomputes every version, but decodes only about
5M values of patches, which is none of a large block's. A second pass with a higher `_MAX_DECODED_VALUES` decoded
13 of those 150 patches. With large blocks no shipped client was answered `stale`, so only the other runs check
the resync.

The 62 s passed without a fault, while the round waited for a client to catch up. An aggregator rebuilds uncached
revisions one at a time, and fetches a block's patches one after another: 2.2 s for 333 patches. The raw clients'
requests for old revisions share that queue, so in a job with hundreds of versions per block, a few devices can
delay the catch-up of the others.

## Operators, several jobs and restores

The runs above all passed, and a later check still broke P1 and P3 in four ways ([known-faults.md](known-faults.md)). Each
needed something that no run did: a command or a backup at a deposed leader, a second job, or a restore. A model that had
written none of the product added those.

| Question | Choice | Rejected |
|---|---|---|
| Are the commands linearisable? | Each command has a token with its own subject, so the audit log names the ones that took effect, in order. One pass then gives each answer the earliest state that fits | A search over orders: about 70% of the commands get no answer or a 503, and each of those may or may not have taken effect |
| Several jobs | The record is split by job, and the unchanged audit checks each part | A job id in every record and check |
| A partition on loopback | Pause the leader until it is behind, then let it run while the majority is paused | Network namespaces, which `fedlap simulate` already uses for listed faults |
| Reaching a deposed leader before it resigns | The TLS handshake comes first, so requests wait in the paused node's socket | A new connection per request, whose handshake would take part of the short window |

With `confirm_state` made a no-op, four deposed leaders gave 29 findings: old versions, and `paused` for a cancelled job.

### Findings

| Finding | Found by | Fix |
|---|---|---|
| A coordinator was elected and served nothing, for good, and so did the whole cluster. Its previous term had never ended. Its log shows a seal failing just after the epoch's end, and the job runner carrying on. `asyncio.TaskGroup` on Python 3.11 raises a child's error instead of a simultaneous cancellation, which a test reproduces. That this swallowed the cancellation is inferred from the log | Seed 4: no coordinator answered for 120 s | `run_all` uses no `TaskGroup`. A service that outlives its epoch by 2 s is cancelled again |
| After an upgrade from 0.1.0, a running job stopped for good at version 35. Both clients had a stored update with an old ticket, dropped it on the 403, and counted the round as trained. The upgrade test's clients have no such update | The upgrade by the changelog | A round whose update cannot be sent is trained again |
| A payload got the key holders' refusal of the client's earlier payload | Reading, after seed 2 | It gets `partial`, and is sent again |
| A damaged descriptor made a client forget its installed version | The audit of a simulation | The stored job is read again once the descriptor is back |
| `cluster add-key-holders` used port 7420 whatever the local cluster's base port | The upgrade | It follows the first coordinator's port on loopback |

Two reports were the checker's own. `received` for a defective payload was right, because the aggregator held another
update of that client, and said so. Seed 2's `invalid` for a valid update followed a failed range check, after which a
credential gets no second try. Its reason was not recorded, so it may instead have been the third finding above.

Seeds 1 to 4 ran before the fix of `run_all`. Seeds 4 to 10 ran after it, and [the results](promise-check.md#results-of-release-030)
count those. A seed fixes the faults but not their timing, so seed 4's pass does not show the fix; the tests do. In 4 of
their 1,276 rounds the released updates were lost, and the block stayed unchanged.

### The broken promises of 0.1.0, with real processes

`python journal/experiments/deposed_leader.py DIRECTORY PORT`, once on each release, with masked jobs on the new one:

| Case | 0.1.0 | Now |
|---|---|---|
| A1: a deposed leader announces a replaced job | All 3 clients returned to it | None did |
| A2: a backup of a deposed leader whose record is ahead | The restored job had a version with other content | Only announced versions |
| A3: a restore from version 14 or later, beside a disk at version 3 | The job ran from 3 | Cancelled at 16 |
| A4: `pause`, `status` and `submit --from` at a deposed leader | All three were answered | None was |
| A5: a kill between `stale` and the resync's download | The block was downloaded in full | The same |

A5 had only been suspected, and this kill point does not confirm it.

### The upgrade

Release 0.1.0 wrote a cluster of three coordinators with a finished job and one at version 35 of 400. After the
changelog's steps and the fix above, that release's `examples/custom_trainer.py` finished the job, one `--from` it and a
new masked one. The finished job's export had the same bytes, the old export verified, and the old backup was updated in
place. The old `client.md` snippet finished a masked job, the 13 old scenario files load, and a short `run_simulation` passed.

## The private scheme

A model that had written none of the product read the check, the key holders, the sealer and the scheduler, and then ran
the check under the production policy.

### What the check could not find

| Gap | Why | Change |
|---|---|---|
| No budget could be exceeded | With 125 clients for a cohort of 100, the planner lets every client pay for every round. The key holders never refused one | 400 clients, who can pay for 5 of 8 rounds. The raw clients keep no ledger, so only the key holders stop them: 360 to 802 such answers a run |
| Faults missed the release | From the stored sums to the commit is 0.1 to 0.2 s of a round of seconds | Each replica stops at one random step per job, and is then killed, deposed, wiped or rolled back. On separate machines it is paused there |
| Operators avoided a known stall | They continued only ended jobs, and each once | They continue any job |
| "No single update outlives its round" | Nothing looked | No aggregator may hold a payload after the jobs |
| Queued uploads | Updates of 20 kB skip the queue | `--block-parameters` |

| Planted bug | Result |
|---|---|
| The key holders allow 100 times the budget | 23 violations of P6, by raw clients, in a job and over an account |
| The leader does not store the sums before the release | The service paused a job at version 4 after a failover, and did so again at each resumption: 289 findings |

With 400 clients in one process and the old rate of pauses, a run committed only 30 versions. The synthetic clients now
have three processes, and operators pause a third as often.

### Findings

No run violated P1 to P6. Each finding stops a job, and each has a test that failed before its fix.

| Finding | Found by | Fix |
|---|---|---|
| A continuation was planned with its origin's cost alone. One that followed four other continuations in its account stopped at round 5, with 282 of 400 clients out of budget | Reading, then seed 12 | The plan counts every job of the account, and concurrent continuations are planned in turn |
| A continuation of a running or paused job counted only the rounds so far, although the origin runs first and spends the rest | Reading | A job that has not ended counts with all its rounds |
| A deposed leader of the key holders refused a selection whose envelopes only its successor knew, and denied that the round was released. The coordinator then discarded its stored sums. If the successor had released them, the next selection differed and the job paused with `key_lost` | Reading. No run met it | A refusal of a release needs a confirmed leadership |
| Each refused submission left a key. After 256, the oldest unused key was deleted, which was that of a queued job | Reading | Keys without a descriptor go first |
| A round that lacked clients invited only those who could pay for three rounds | Reading | It takes those who can pay for that round |

One report was the checker's own: a member that was replaced gets 403 for its update, which is right.

A wrong guess: 29 s without a version and without a fault looked like a stall. It was round 6, for which the first cohort
had no budget, and operators paused the job four times while its replacements loaded.

### The fault tests that the scheme changed

Each changed test in `tests/deterministic` and `tests/coordinator` was compared with that of 0.2.0, and the old workloads ran on the new code.

| Test | Verdict |
|---|---|
| A leader with a slow link | Narrowed to the links to the aggregators. The old workload passes, and is back beside the new one |
| Planning changes nothing | Had lost the refill. It is back |
| Clients that never load | Had been given their true `fleet_size`. Without it, 20% pass, and 60% give a ratio of 1.50 against the limit of 1.05. The old workload is back for 20%, and without noise for 60% |
| The key holders' leader hangs or is cut off | 4 rounds for 5, with eight more faults. The old workloads pass |
| Each client's part of a version | 0.2 of a part, where 0.04 of the mean was 0.16 to 0.24 of one. It subtracts the product's own noise; the audit checks that independently |
| Released updates that are lost | Stricter: the round must count them, where it used to count nobody |

### Runs

All but the first of each table ran after the fixes, on successive commits. The one machine had a load of 40 to 100 on 32 cores.

| One machine | Jobs | Versions | Counted updates | Faults; at a step | Findings |
|---|---|---|---|---|---|
| Seed 12 | 9 | 30 | 3,283 | 36; 8 | The stalled continuation, and the checker's own |
| Seed 13, 5 coordinators | 11 | 87 | 9,615 | 86; 22 | 0 |
| Seed 14 | 12 | 93 | 10,578 | 99; 20 | 0 |
| Seed 15 | 16 | 120 | 13,530 | 101; 22 | 0 |
| Seed 16, 5 coordinators | 16 | 109 | 12,315 | 90; 16 | 0 |
| Seed 17 | 17 | 115 | 13,084 | 159; 35 | 0 |
| 10 a round, 1.3M parameters a block | 14 | 104 | 1,143 | 106; 29 | 0 |
| 10 a round, plain | 15 | 119 | 1,262 | 60; 7 | 0 |
| 10 a round, one coordinator, no overlap | 8 | 64 | 684 | 25; 9 | 0 |

Twelve seeds of the deterministic simulation with `--production` passed too.

| Nine virtual machines | Jobs | Versions | Counted updates | Power losses | Pauses at a step | Longest gap | Findings |
|---|---|---|---|---|---|---|---|
| First | 15 | 55 | 6,041 | 22 | 16 | 29 s | The checker's own |
| Second | 33 | 192 | 22,285 | 19 | 55 | 24 s | 0 |
| Third | 26 | 186 | 21,756 | 19 | 52 | 21 s | 15 from the clocks |

Each run cut the power of all coordinators, of all key holders and of all servers, with the processes frozen in between. Six replicas came
back with an old or empty disk, and there were six partitions, one of them one-way. The last two runs had disks of 400 operations per second.

The third run reported 15 versions as announced 54 to 69 ms before a majority held them, against a tolerance of 50 ms. The offset grew
during the run, which suggested drift. A round-trip measurement afterwards put the coordinators' clocks +48, +105 and -23 ms from the
clients'. The audit log's times, between each command's start and end, gave the same offsets, growing linearly from boot. The
tolerance was not raised: with that drift subtracted, the last two runs pass at a tolerance of 0, and the closest announcement
follows the majority by 17 ms. The check itself does not measure offsets.

## Shared fleets, sites and enrolment

A model that had written none of the product extended the check. It had been failing, and two faults in the checker were hidden behind that.

| Fault of the checker | Cause |
|---|---|
| Every version that a restore dropped counted as lost | Contributor lists had become compressed, and the collector kept only blobs that start as JSON. The first guess, concurrent jobs, was wrong |
| No fault fired at a commit step | The launcher had begun to count only the steps of a scenario's main job. Only the line of statistics showed it |
| With a cold kernel cache, no key holder started within 120 s on three cores | 16 processes compiled the same kernels at once |

| Question | Choice | Rejected |
|---|---|---|
| Is a budget refusal justified? | Bound each client's cost from its recorded updates and assignments, and count the clients with 5% left | One client in every round at the largest norm, which justified any refusal after one cancelled job |
| Did an evaluation compare the right bytes? | A device's loss is a hash of its tensors, so the checker computes the expected difference from the two manifests | A constant, which any pair of models gives |
| Does a renewal reset anything? | Raw clients, which ignore their budgets, change credentials every second. The unchanged checks of P2 and P6 then answer it | Shipped clients with a bootstrap file: they stop at their own limit, and so test no key holder |
| Expiry | Tokens last 30 s, so urgent revocations are also retired during a run | An hour, which exercises neither |
| Exclusion | A directed phase after the random faults, with no other fault | Random faults: a second one within 2 s legitimately halts commits, so no progress could be required |

These runs had three cores. Each includes a restore, and none had a violation.

| Commit | Coordinators; clients a round; other settings | Jobs; evaluations | Versions; beside another job's | Counted updates | Faults; at a commit step | Lost sites | Enrolment answers; revocations |
|---|---|---|---|---|---|---|---|
| Between 51cd4e73 and e4bedc87 | 3; 12; budget periods | 20; 5 | 85; 49 | 987 | 52; 14 | 2 | 961; 13 |
| The same | 5; 8; updates of 1.5 MB | 18; 5 | 57; 10 | 415 | 48; 8 | 1 | 668; 10 |
| ae9554fe | 3; 100 | 10; 3 | 59; 39 | 6,582 | 50; 0 | 2 | 2,005; 21 |
| 405e83d1 | 5; 8; budget periods, updates of 1.5 MB | 15; 3 | 49; 25 | 335 | 66; 9 | 2 | 869; 9 |
| dde31b2f | 3; 12 | 13; 3 | 51; 17 | 632 | 22; 4 | 1 | 521; 8 |

With 100 clients a round, three cores commit so few versions that no fault met a commit step.

One report was the checker's own: after a restore, the audit log attributes to the service the revocations that it recovers from the aggregators.

## Two parties had dropped out of the check

The suite's short run failed once in four: a continuation waited at round 5, and its status reported spent budgets. The suspects were the planner, budget lost to uncounted updates, and the per-update norms.
The records show none of them. Of the account's costs, 13% went to uncounted updates, and six of the 24 clients had spent nothing:

| Clients | Why they never trained | Since |
|---|---|---|
| The four devices | The simulator's wrapper declares `measure_steps`, which the check's trainer lacked. Each load of a private job failed, and the devices refused the job | Private rounds have a fixed schedule |
| Two of the three raw clients | They claimed an invitation in every check-in. An aggregator then keeps naming the finished job for an hour, so that the client can install its last version. Each raw client stayed with its first job | Jobs run concurrently |

The job stated a fleet of 24, so the planner relied on exactly those six clients. The service behaved as documented, and its status even counted the clients that could not take part.

**The runs of the previous section therefore checked less than they claimed.** No client with a disk store trained in them, so P3 and P4 rested on the synthetic clients' own reports.
The duplicated, corrupted and over-budget uploads reached only the first jobs. Nothing in the check's output showed either. The falsified records were still caught, because they changed a synthetic client's record.

| Change | Shown to fail by |
|---|---|
| Each party must deliver updates in two jobs, and the statistics count each party's updates | The failed run's records give both findings. The suite removes a party's answers |
| A job may wait for budget only if fewer than `min_updates` clients can pay for its round | The failed run's records give "4 clients can pay for its next round, such as device-0". The suite has 12 cases. A run that started only a third of its synthetic clients stalled, cancelled the job and gave this finding |
| A GGUF base, with the engine on the devices | A client that never writes a correction into the engine, and reports the expected checksum: 36 findings in 47 hashed rounds |
| The resync check meets devices again | A client that ignores `stale`: 1 finding from 4 such answers. Short runs have few, so this check needs long ones |

Rejected: a larger fleet or fewer continuations, which would have hidden the cause, and accepting any stall whose status names the budgets, which would have accepted this one.

### Two findings of `shared_fleet` without records

One run had reported two updates of a round 1 that were answered `counted` and not listed. The recorder's bug, which attributed a late answer to the phone's next job, explains them:

- An aggregator answers `counted` in one place, after it has found the client and the update's digest in the announced list of the ticket's job and round. That code was the same then. A wrong answer needs a wrong list, which the audit's recomputation of the version would have reported too.
- The scenario's evaluation has one round and 400 clients, which move to another job at once. It repeats 0.5% of the updates late, so two such answers are expected, and both name round 1.

That is an inference from the code and the counts, because the records are lost.

## Runs before the release

Each ran on two to four cores of a shared machine, with `--planned-stops` and a restore. All nodes were real processes on loopback.

| Commit; seed | Coordinators; clients a round; other settings | Jobs; evaluations | Versions | Counted updates: all; of devices; of raw clients | Lost sites | Resyncs | Findings |
|---|---|---|---|---|---|---|---|
| Before 37e77ff6; 101 | 3; 8; budget periods | 10; 2 | 66 | 535; 71; 26 | 3 | 0 | 0 |
| 37e77ff6; 102 | 5; 10; GGUF and the engine | 24; 4 | 215 | 2,044; 221; 80 | 4 | 1 | 2, the checker's own |
| After 5bdb1cf2; 102 | The same | 24; 4 | 241 | 2,294; 213; 92 | 4 | 6 | 0 |
| After 5bdb1cf2; 103 | 3; 30; budget periods | 24; 5 | 141 | 4,360; 132; 80 | 4 | 0 | 0 |
| After 572027d2; 104 | 3; 100 | 19; 4 | 112 | 12,986; 143; 58 | 3 | 9 | 0 |
| After 572027d2; 105 | 1; 8; plain, no overlap | 15; 0 | 180 | 1,539; 180; 175 | 0 | 2 | 0 |
| 51fdd1c0; 106 | 3; 8; blocks of 800,001 parameters | 26; 9 | 145 | 1,144; 145; 54 | 3 | 2 | 0 |

The suite's short run passed 13 times in 13, seven of them on four overloaded cores. No run had a job that ran out of budget.

Both findings of seed 102 said that a device had trained on another model. Each time it had attempted the round twice, first with a provisional block and then without, and the hash matched no combination of committed revisions.
The trainer had most likely started the first attempt after its scheduled end, so that the checker attributed those hashes to the second. The records cannot exclude that the second attempt saw the provisional block, but both updates were empty, so no training result used it.
The checker now ignores a cancelled attempt's hashes, which would not hide that case, and the finding has not recurred.

### Power losses

Commit 2dd47158 ran on four virtual machines: one for the clients, and three with a coordinator, an aggregator and a key holder each. A power loss drops unsynced writes.
Cohorts had 100 clients. The disks were capped at 400 operations per second during the last four power losses.

| | |
|---|---|
| Power losses | 5 of all servers at once, three of them after all had been paused for 1 s; 1 of one machine |
| Pauses inside a seal, release or commit | 35 |
| Jobs; continuations; evaluations | 18; 6; 3 |
| Versions recomputed | 115 |
| Counted updates: all; of devices; of raw clients | 13,492; 130; 46 |
| Operators' commands; resyncs | 1,895; 40 |
| Longest time without any version | 18 s |
| Findings | 0, also at a clock tolerance of 0 |

### The final check

Commit 7014f57e has the last product change. Each run had three to five cores, 240 s of random faults with `--planned-stops`, four lost sites and a restore.

| | Seed 201 | Seed 202 | Seed 203 |
|---|---|---|---|
| Coordinators; clients a round; rounds a job | 3; 100; 8 | 5; 10; 12 | 3; 30; 8 |
| Other settings | | GGUF and the engine | Budget periods |
| Kills; SIGTERM stops; pauses | 40; 14; 11 | 33; 3; 38 | 51; 7; 25 |
| Wiped disks; old disks | 12; 14 | 29; 16 | 17; 16 |
| Hung `fsync`; deposed leaders | 2; 3 | 11; 4 | 1; 3 |
| Of all these, at a step of a commit | 18 | 24 | 31 |
| Jobs; continuations; evaluations | 23; 5; 5 | 26; 10; 3 | 28; 7; 6 |
| Versions; beside another job's | 125; 81 | 244; 175 | 170; 112 |
| Counted updates: all; of devices; of raw clients | 14,394; 154; 40 | 2,459; 232; 69 | 5,070; 165; 91 |
| Hashed rounds of devices; resyncs | 164; 17 | 229; 6 | 186; 3 |
| Operators' commands | 2,682 | 4,940 | 2,605 |
| Enrolment answers; revocations | 2,069; 34 | 1,928; 35 | 1,896; 29 |
| **Findings** | **0** | **0** | **0** |

## Each promise and its check

[tests/README.md](../tests/README.md) names the directed tests. This table says what the promise check adds under random faults.

| Promise | Source | Checked in the record |
|---|---|---|
| A version is durable on a majority before its announcement, and never lost or altered | Brief; P1 | Every disk before each announcement and after each crash; one chain per job; backups and a restore |
| An update counts at most once, in its round; retries are harmless; answers are true | Brief; P2 | Contributor lists, every version recomputed, every answer, and a replay of every update |
| Versions arrive in order without gaps, and a corrected block matches | Brief; P3 | Manifests and installs of all clients; the devices' own hashes of their tensors |
| A stale update is refused and forces a resync; no round mixes versions | Brief; P4 | Bases of counted updates and trained rounds; a download after each `stale` |
| One release per round, no small sum, no update after its round | P5 | The key holders' answers; the aggregators' open files |
| Epsilon per job, account and period | P6; shared-fleet.md | Each client's costs, the noise of each version, and the reason of each refusal and wait. Periods need `--budget-period` |
| A version has `min_updates` updates; clients cannot read masters or lists | guarantees.md | Contributor lists; the raw clients' downloads |
| Commands are linearisable, and a deposed leader answers none | operations-api.md | Every command against the audit log |
| Jobs share a fleet: one job per client, eligibility, `--after`, sources | shared-fleet.md | Training spans, assignments and version 0 |
| An evaluation compares the named versions | shared-fleet.md | Each client's difference, and the published result |
| A lost site is excluded, survivors restart on any disk, and it is readmitted | guarantees.md | The directed phase after the random faults |
| Enrolment, renewal, expiry and revocation | enrolment.md; access.md | Each answer of the issuer, and of an aggregator to a token |
| A GGUF base and the engine hold a version's exact bytes | gguf.md; engine.md | The hashes of the engine's tensors, with `--model-and-chats` |
| A planned stop costs no answer | operations.md | All of the above, with `--planned-stops` |
| No chat text leaves a client; fixed timing; roles; exports; key rotation; upgrades | Brief; privacy.md; access.md; jobs.md | No. Directed tests only |
| Transfers hide behind training; aggregation streams | Brief | No. The scenarios measure them |

## Not covered

- A shipped client's own renewal: the raw clients and the enrolled devices renew, and the four devices have fixed profiles.
- An evaluation's result that is withheld. With six clients the noise often hides their number, and the check does not recompute that rule.
- Uploads that are answered after a restore, for jobs from before it: their contributor lists may be lost.
- Pairwise and one-way cuts and slow links, which are faults of `fedlap simulate` and of the deterministic simulation.
- Job expiry, drains and the issuer's caps under random faults. They have directed tests only.
- A refused resumption is accepted if any later job shares the budget. Its amounts are not verified.
- Large blocks with a large cohort: no run fills an aggregator's upload queue or exhausts its connection grants.
- A continuation could wait if the remaining budgets were very uneven. [That is fixed](bugs/r6-K22-last-rounds.md).
- Half of a cohort, or one client when `clients_per_round` is at most 3, can still set long deadlines.

## Results of release 0.3.0

| | One busy machine | Nine virtual machines |
|---|---|---|
| Runs, with `--rounds 8` | 5 seeds: 3 and 5 coordinators | 2, with measured clock offsets subtracted |
| Faults | 193 kills, 189 pauses, 108 damaged disks, 24 hung `fsync`, 21 deposed leaders | 38 power losses, also of all servers at once; 12 damaged disks, 12 partitions, 107 pauses inside commits |
| Jobs; versions; counted updates | 72; 524; 59,122 | 59; 378; 44,041 |
| Commands and reads; restores | 15,403; 5 | 10,886; 0 |
| Violations | 0 | 0 |
