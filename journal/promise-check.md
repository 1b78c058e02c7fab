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

[docs/guarantees.md](../docs/guarantees.md#results) has the figures of the final code.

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

## Not covered

- Pause, resume, cancel and the change between jobs under random faults. They have directed tests only.
- Half of a cohort, or one device when `clients_per_round` is at most 3, can still set long deadlines.
- A device that is present but never delivers delays a round that needs it by three extensions. The
  first round has no deadline before a delivery, so a whole cohort of such devices delays it by an hour, after
  which it gets more clients. It stalled the job at the time of the first check.
- Staggered replication with five coordinators, and shipped clients that resync large blocks.
