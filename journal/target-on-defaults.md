# The target on default settings

**Question.** With the norm proof and the key holders' workers, does `million_real_scale` commit its first five rounds on default settings, with a median period of at most 165 s? What is the next bottleneck?

One machine cannot answer it: the servers have 60 cores, and the emulated phones need 96 more. A run of three small rounds on eight small machines first checked the scripts, so that the large cluster did not wait for them.

**Answer: yes.** The median period of the first five rounds was 155 s in one run and 163 s in the other, which lost a site in that time. The aggregators are the next bottleneck.

## Before: 5ec8c67f

A model tester ran 13 rounds on the same kind of machines, without AVX-512.

On default settings, version 1 came 622 s after the job's start, against a limit of about 175 s, and the run was stopped. Every update waited for the key holders' leader.
With the weak range check, the rounds took 2,120 s against a limit of 2,095 s, and `effective_ratio` was 1.057. Cells are seconds until 50% / 90% / all clients had finished.

| Weak check | Round 3: the leader's host is slow | Round 9: a site is down | Round 12: healthy |
|---|---|---|---|
| Training | 434 / 490 / 522 | 1,401 / 1,456 / 1,484 | 1,850 / 1,913 / 1,941 |
| Upload | 460 / 519 / 521 | 1,430 / 1,486 / 1,499 | 1,876 / 1,939 / 1,950 |
| Commit, seconds | 131 | 10 | 7 |
| Install | 660 / 667 / 862 | 1,526 / 1,540 / 1,798 | 1,967 / 1,973 / 2,117 |
| Last 10% of uploads: late start / slow training / fault | 525 / 30 / 75 | 344 / 330 / 58 | 625 / 53 / 51 |

An upload took 16.2 s, and 44 s for the slowest 1%. Aggregators used 108 CPU ms per update, key holders 19 and coordinators 13. The leader's loop was 50 to 60% busy. An invited phone spent 231 s per counted update.

## The two runs

Both had 7 rounds, twelve aggregators instead of six, and one fault instead of the scenario's two. The 28 AMD EPYC virtual machines had AVX-512, so they are not the same as before.
Three machines of four cores each ran a coordinator and a key holder, and each aggregator had four cores. Sites were 120 ms and 1 Gbit/s apart. Each run took about 70 core-hours.

| | 283a67ab | a51e8faa | Goal |
|---|---|---|---|
| Fault | The key holders' leader is killed during round 6's release | The leader's site is killed for 240 s, shortly before round 4's deadline | |
| Periods, s | 231, 145, 154, 144, 158, 171, 135 | 227, 126, 172, 163, 152, 161, 148 | Median of five: 165 |
| Version 1, after the job's start | 271 s | 266 s | |
| `effective_ratio` | 1.047 | **1.066** | 1.06 |
| The other training jobs | 1.062, 1.064 | **1.12, 1.72** | 1.10 |
| The fault's delay, in periods | 0.14 | 0.10 | 0.15 |
| Median commit | **9.5 s** | **11.0 s** | 3 s |
| Server CPU per update | **0.149 s** | **0.150 s** | 0.06 s |
| Invited seconds per counted update | **223** | **231** | 205 |
| Submission of the 6 GB model | **168 s** | 81 s | 90 s |
| Audit | No violation | No violation, but the run failed: the third job committed 3 rounds in the time of 5 | |

In the first run, the later jobs got their first assignment 27, **77** and **109** s after their submission; the goal is 30 s. The second of them admits a tenth of the phones, and the third is an evaluation.

## What the runs show

- **The key holders are no longer the wall.** They used 1.1 to 1.3 cores in all. That is still 19 ms per update, because at this rate the cost is per request.
- **The aggregators take 81% of the servers' CPU time,** about 120 ms per update against 108 before. The [higher rate of idle check-ins](check-in-rate.md) explains about 7 ms by calculation.
- **The spool stalled a job.** With a site down, aggregators' disks of 24 GB held up to 20 GB, and the emulated phones logged "the spool has no capacity" for three minutes. The third job's round 2 took 335 s. The logs do not say which job was refused.
- **A commit waits for the slowest aggregator.** `freeze` and `reduce` took 1.5 to 2 s in quiet rounds, and up to 30 s in others. In two of the slow commits, one aggregator had over half of its time stolen. The longest two came three minutes after the site's return, and their cause is not established. No rule reacts to a slow node yet.
- **The compact [selection](key-holder-workers.md) shortened `release`** from 1.3 to 5.3 s to 0.7 to 1.3 s. The [commit's other changes](submission-and-bulk-data.md) brought quiet rounds to 4.3 to 4.6 s, where the best had been 5.9 s. The two were not timed apart at this size.
- **The leader's loop** was 31% busy in the first run.
- **Round 1 is still short of clients,** with 7,294 members instead of 8,450.

The rest is `report.md` of the second run, without the other jobs' phases and the fleet's hosts. Its jobs `other-1` to `other-3` are the second to fourth.

### Time and limit, seconds

The limit is all training, and then the last upload and patch on the median link.

| Job | Rounds | Time | Limit | Time / limit | Parts of the limit |
|---|---|---|---|---|---|
| simulation | 7 | 1,158.4 | 1,134.5 | 1.021 | training 1,120.0, last upload 13.1, last patch 1.4 |
| other-1 | 6 | 1,051.4 | 974.5 | 1.079 | training 960.0, last upload 13.1, last patch 1.4 |
| other-2 | 4 | 886.8 | 654.5 | 1.355 | training 640.0, last upload 13.1, last patch 1.4 |
| other-3 | 1 | 209.2 | 162.0 | 1.292 | training 160.0, last upload 2.0, last patch 0.0 |

### Phases of simulation

Seconds since the first assignment, by which 50% / 90% / all clients had finished.

| Round | Period | Counted | Training | Upload | Close | Commit | Install | Busiest server |
|---|---|---|---|---|---|---|---|---|
| 1 | 226.6 | 6,438 | 160 / 182 / 197 | 184 / 204 / 218 | 215.6 | 11.0: grace 2.5, reduce 2.3, store_sums 1.5 | 233 / 235 / 465 | aggregator-1: loop 23%, queued 3%, steal 15% |
| 2 | 125.6 | 6,954 | 294 / 320 / 333 | 325 / 341 / 348 | 347.8 | 4.4: reduce 1.2, release 0.7, freeze 0.5 | 359 / 367 / 636 | aggregator-4: loop 28%, queued 13%, steal 31% |
| 3 | 171.7 | 6,999 | 423 / 474 / 491 | 449 / 496 / 503 | 503.4 | 20.4: reduce 8.9, freeze 4.9, release 1.3 | 531 / 536 / 795 | aggregator-4: loop 29%, queued 35%, steal 52% |
| 4 | 163.1 | 7,008 | 565 / 621 / 658 | 589 / 662 / 671 | 663.7 | 23.2: reduce 8.2, grace 7.2, replicate 2.1 | 701 / 709 / 978 | aggregator-8: loop 34%, queued 14%, steal 14% |
| 5 | 151.9 | 7,213 | 724 / 792 / 817 | 751 / 820 / 832 | 832.0 | 6.9: reduce 1.8, freeze 1.1, store_sums 0.8 | 855 / 863 / 1,133 | aggregator-12: loop 52%, queued 15%, steal 14% |
| 6 | 161.1 | 7,111 | 872 / 943 / 973 | 909 / 973 / 985 | 985.3 | 14.7: reduce 8.6, release 1.3, freeze 1.1 | 1,013 / 1,022 / 1,155 | aggregator-7: loop 40%, queued 25%, steal 14% |
| 7 | 148.0 | 7,395 | 1,027 / 1,103 / 1,131 | 1,066 / 1,129 / 1,143 | 1,143.3 | 4.6: reduce 1.0, release 1.0, store_sums 0.8 | 1,157 / 1,163 / 1,174 | aggregator-7: loop 39%, queued 28%, steal 18% |

### Why the last were last in simulation

Each of the last 10% counts under its fault, or else under the step in which it lost the most time.

| Round | Training | Upload | Install | Uncounted assignments |
|---|---|---|---|---|
| 1 | slow training 642, offline 2 | slow training 542, slow upload 53, failed upload 48, offline 1 | slow download 519, offline 68, late download 47 | offline 793, failed upload 33, late 28, assignment unseen 2 |
| 2 | late start 509, slow training 174, offline 13 | late start 505, slow training 118, failed upload 62, offline 9, slow upload 2 | slow download 461, offline 204, late download 4 | offline 1,420, failed upload 51, late 22, assignment unseen 3 |
| 3 | late start 668, slow training 23, offline 9 | late start 595, slow training 56, failed upload 41, offline 7, slow upload 1 | slow download 308, offline 172, late download 170 | offline 1,081, late 169, failed upload 141, assignment unseen 56, never trained 4 |
| 4 | late start 650, slow training 27, offline 24 | late start 575, failed upload 67, slow training 40, offline 19 | slow download 515, offline 147, late download 27 | offline 1,222, late 98, failed upload 76, assignment unseen 43, never trained 3 |
| 5 | late start 501, slow training 199, offline 22 | late start 444, slow training 212, failed upload 49, offline 17 | slow download 514, offline 155, late download 1 | offline 1,038, late 92, assignment unseen 61, failed upload 46 |
| 6 | late start 560, slow training 134, offline 18 | late start 469, slow training 166, failed upload 58, offline 16, slow upload 3 | slow download 282, late download 251, offline 118 | offline 1,036, late 181, failed upload 60, assignment unseen 60, never trained 2 |
| 7 | late start 664, slow training 62, offline 14 | late start 587, slow training 93, failed upload 46, offline 13, slow upload 1 | slow download 617, late download 103 | offline 966, assignment unseen 48, late 34, failed upload 6, never trained 1 |
| All | late start 3,552, slow training 1,261, offline 102 | late start 3,175, slow training 1,227, failed upload 371, offline 82, slow upload 60 | slow download 3,216, offline 864, late download 603 | offline 7,556, late 624, failed upload 413, assignment unseen 273, never trained 10 |

### Single requests

The median / the slowest or largest 1%.

|  | simulation | other-1 | other-2 | other-3 |
|---|---|---|---|---|
| upload seconds | 16.48 / 45.46 | 16.75 / 45.92 | 17.63 / 44.89 | 6.58 / 21.97 |
| download seconds | 5.18 / 22.07 | 1.18 / 19.52 | 0.47 / 20.11 | 0.42 / 14.51 |
| upload bytes | 7,820,568 / 7,820,568 | 7,820,568 / 7,820,568 | 7,820,568 / 7,820,568 | 1,180,120 / 1,180,120 |
| download bytes | 1,705,394 / 1,707,797 | 9,223 / 1,714,036 | 5,617 / 1,715,655 | 5,617 / 2,542,491 |
| upload time over link time | 1.14 / 3.97 | 1.14 / 4.05 | 1.20 / 4.65 | 3.11 / 18.67 |

### What invited clients did

Until 90% of the last round's installs. Time counts in the first row that applies.

|  | simulation | other-1 | other-2 | other-3 |
|---|---|---|---|---|
| training | 73.5% | 79.7% | 62.6% | 54.1% |
| encoding | 1.8% | 1.7% | 1.6% | 3.0% |
| uploading | 4.5% | 4.1% | 5.4% | 3.7% |
| downloading | 2.0% | 2.0% | 1.9% | 9.9% |
| installing | 0.0% | 0.0% | 0.0% | 0.0% |
| waiting for version | 0.2% | 0.1% | 0.3% | 0.3% |
| waiting for commit | 9.4% | 5.7% | 15.3% | 12.4% |
| waiting for round | 8.6% | 6.7% | 12.9% | 16.6% |

### Invited seconds per counted update

The parts of client_seconds_per_update.

|  | simulation | other-1 | other-2 | other-3 |
|---|---|---|---|---|
| counted training | 155.0 | 154.9 | 152.6 | 138.6 |
| uncounted training | 14.6 | 30.9 | 43.7 | 14.5 |
| never trained | 3.7 | 1.8 | 1.9 | 5.1 |
| before first round | 14.4 | 14.7 | 32.4 | 69.6 |
| after last round | 29.3 | 8.9 | 17.7 | 55.4 |
| between rounds | 13.8 | 20.9 | 65.2 | 0.0 |

### What servers and the fleet's hosts did

Until the same time. Loop is the share of the time that the event loop ran, and queued the share that it waited for a core. Computing and disk are the shares in which any thread was runnable or waited for the disk. In the rest, a server waits for messages. Steal time went to other machines.

| Node | Cores | In the kernel | Loop | Queued | Computing | Disk | Host busy | Steal | Received MB/s | Sent MB/s | Written MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|
| aggregator-1 | 0.55 | 0.17 | 23% | 8% | 50% | 1% | 26% | 12% | 48.2 | 14.2 | 47.3 |
| aggregator-10 | 0.54 | 0.15 | 24% | 6% | 44% | 3% | 26% | 2% | 50.9 | 17.3 | 49.5 |
| aggregator-11 | 0.61 | 0.16 | 26% | 6% | 51% | 1% | 30% | 5% | 50.4 | 24.1 | 49.1 |
| aggregator-12 | 0.64 | 0.16 | 29% | 8% | 55% | 2% | 30% | 13% | 45.3 | 21.7 | 44.2 |
| aggregator-2 | 0.64 | 0.16 | 28% | 7% | 52% | 1% | 31% | 6% | 44.2 | 19.7 | 43.0 |
| aggregator-3 | 0.65 | 0.16 | 30% | 6% | 55% | 0% | 31% | 6% | 43.3 | 22.1 | 42.4 |
| aggregator-4 | 0.60 | 0.19 | 22% | 18% | 63% | 0% | 26% | 28% | 40.0 | 8.4 | 35.8 |
| aggregator-5 | 0.62 | 0.15 | 29% | 5% | 51% | 1% | 30% | 5% | 49.7 | 24.5 | 48.6 |
| aggregator-6 | 0.66 | 0.16 | 31% | 5% | 55% | 1% | 32% | 4% | 48.4 | 23.4 | 47.5 |
| aggregator-7 | 0.55 | 0.17 | 23% | 9% | 48% | 0% | 27% | 7% | 47.1 | 14.2 | 44.8 |
| aggregator-8 | 0.69 | 0.17 | 33% | 6% | 58% | 1% | 33% | 8% | 45.4 | 20.5 | 44.3 |
| aggregator-9 | 0.66 | 0.16 | 30% | 7% | 55% | 1% | 30% | 7% | 46.4 | 19.8 | 45.3 |
| coordinator-1 | 0.25 | 0.04 | 21% | 1% | 28% | 0% | 16% | 7% | 0.7 | 5.2 | 1.1 |
| coordinator-2 | 0.27 | 0.04 | 22% | 1% | 26% | 0% | 16% | 4% | 0.4 | 8.2 | 1.1 |
| coordinator-3 | 0.12 | 0.02 | 10% | 1% | 13% | 0% | 30% | 3% | 0.8 | 5.6 | 1.1 |
| key-holder-1 | 0.13 | 0.03 | 8% | 1% | 15% | 2% | 16% | 7% | 0.7 | 5.2 | 1.9 |
| key-holder-2 | 0.14 | 0.03 | 8% | 0% | 15% | 2% | 16% | 4% | 0.4 | 8.2 | 3.0 |
| key-holder-3 | 0.85 | 0.06 | 26% | 2% | 55% | 2% | 30% | 3% | 0.8 | 5.6 | 3.1 |
