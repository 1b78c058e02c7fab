# Where the main job's time goes

**Two rounds with 200 MB blocks and 2,000 clients a round took 359 to 366 s, against a limit of 334 s, and counted 91 to 92% of the work.**
Per counted work, that is 1.16 to 1.20 times the limit. Clients trained for 70% of their time and waited for a version for 13 to 14%. Most of the last uploads followed a long training or a late start.

Commit e61fc5bd ran three times on an otherwise idle virtual machine with 32 AMD EPYC cores, alternating with [release 0.5.0](cost-of-fixes-after-0.5.0.md#real_scale). Nothing was tuned, and every run passed the audit.
Commit 5ec8c67f has the two scripts below. A run's `report.md` has replaced them.

```sh
python journal/experiments/sample_server_states.py runs/r fedlap simulate benchmarks/scenarios/real_scale.toml \
    --output-dir runs/r --set rounds=2 --set 'faults=[]' --set model.block_count=3
python journal/experiments/phase_times.py runs/r
```

## The size

Six runs had to fit one hour, which allows two rounds each. **So the start and the last round's transfers, which no training hides, weigh far more than in a whole job.**

| | These runs | Full size |
|---|---|---|
| Block, T, median downlink | 200 MB, 160 s, 10 Mbit/s; the uplink has half that rate | The same block, T and downlink |
| Clients a round, of the fleet | 2,000 of 20,000, uneven, with dropouts, charging windows and interrupted uploads | The same; [the target](million-real-scale.md) has 10,500 of 1,000,000 |
| Rounds | 2 | 300 |
| Blocks | 3, to save the submission's time and disk space. Two rounds get the same ring, stripe count and noise as with 30 | 30 |
| Privacy | Masked, epsilon 8, 8 stripes | 300 rounds get 5 stripes, so their updates are smaller |
| Servers | 3 coordinators, 2 aggregators and 3 key holders on the fleet's machine, without faults | Separate machines |
| Trainers | Emulated: they sleep, and then really mask and upload | Phones |

## The table

A phase's cell has the seconds since the first assignment at which **50% / 90% / all** of its machines had finished, and their count in parentheses.
Training and upload cover the counted updates, apart from two a run in round 1 with no recorded receipt. Download and install cover the round's clients that fetched that version.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| **Duration**, until the median client has version 2, s | 358.6 | 365.6 | 359.1 |
| Limit, s | 334.3 | 334.3 | 334.3 |
| Duration / limit | 1.07 | 1.09 | 1.07 |
| `counted_work` | 0.910 | 0.911 | 0.924 |
| Duration / limit / `counted_work` | 1.18 | 1.20 | 1.16 |
| **Round 1**: training | 159 / 183 / 194 (1,931) | 160 / 188 / 197 (2,023) | 160 / 185 / 192 (2,006) |
| Upload | 185 / 213 / 229 (1,929) | 185 / 216 / 222 (2,021) | 185 / 213 / 217 (2,004) |
| Deadline or last delivery | 214.9 | 221.3 | 215.9 |
| Seal and commit: on a replica's disk | 235.8 / 235.8 / 235.8 (3) | 223.5 / 223.5 / 223.5 (3) | 219.0 / 219.0 / 219.0 (3) |
| Download | 244 / 247 / 354 (2,053) | 233 / 236 / 355 (2,063) | 228 / 232 / 354 (2,057) |
| Install | 244 / 247 / 354 (2,053) | 233 / 236 / 355 (2,063) | 228 / 232 / 354 (2,057) |
| **Round 2**: training | 283 / 315 / 333 (2,272) | 284 / 313 / 331 (2,059) | 286 / 316 / 333 (2,217) |
| Upload | 309 / 343 / 351 (2,272) | 312 / 344 / 350 (2,059) | 313 / 346 / 351 (2,217) |
| Deadline or last delivery | 350.4 | 349.9 | 350.0 |
| Seal and commit: on a replica's disk | 352.4 / 352.4 / 352.4 (3) | 359.3 / 359.3 / 359.3 (3) | 352.8 / 352.8 / 352.8 (3) |
| Download | 358 / 360 / 363 (2,318) | 365 / 368 / 371 (2,317) | 359 / 361 / 365 (2,309) |
| Install | 358 / 360 / 363 (2,318) | 365 / 368 / 371 (2,317) | 359 / 361 / 365 (2,309) |
| **Single requests**, median / p99: an accepted upload, s | 16.2 / 39.7 | 16.1 / 41.3 | 16.0 / 40.1 |
| The same, over its bytes' time on the client's own link | 1.15 / 4.4 | 1.13 / 3.8 | 1.14 / 4.2 |
| A download, with its verification, s | 6.2 / 10.8 | 6.7 / 13.2 | 6.6 / 13.5 |
| **Clients' time**, %: training alone | 64.8 | 64.4 | 65.1 |
| Training during a transfer | 5.5 | 5.3 | 5.4 |
| Encoding, in its scheduled interval, without training | 2.1 | 2.0 | 2.1 |
| Sending or receiving, without training | 6.4 | 7.2 | 6.5 |
| Waiting after the delivery, for other clients and the commit | 13.4 | 13.7 | 13.1 |
| Waiting from the announcement to the download | 0.1 | 0.1 | 0.1 |
| Waiting for the first training; installing | 0.0; 0.0 | 0.0; 0.0 | 0.0; 0.0 |
| Offline | 7.3 | 7.2 | 7.6 |
| Unclassified | 0.4 | 0.2 | 0.1 |
| On disk | Not measured | Not measured | Not measured |
| **Servers' time**, % computing / on disk / waiting: aggregators | 48.8 / 0.7 / 50.5 | 48.7 / 0.8 / 50.5 | 46.7 / 0.8 / 52.5 |
| Coordinators | 6.4 / 1.5 / 92.2 | 6.8 / 1.2 / 92.0 | 6.4 / 1.1 / 92.5 |
| Key holders | 19.6 / 4.5 / 75.9 | 20.0 / 3.6 / 76.3 | 19.4 / 3.5 / 77.1 |
| The aggregators' disk writes, GB | 32.6 | 33.2 | 32.7 |
| **Causes of the last 10%** of uploads, round 1: long training / fault / long upload | 176 / 12 / 4 | 184 / 15 / 3 | 179 / 17 / 4 |
| Their median processor speed; link rate, where the fleet's is 1 | 0.76; 0.78 | 0.72; 0.80 | 0.73; 0.90 |
| Round 2: long training / late start / fault / long upload | 122 / 79 / 25 / 1 | 73 / 124 / 8 / 0 | 116 / 92 / 13 / 0 |
| Their median processor speed; link rate | 0.95; 1.21 | 0.92; 1.34 | 0.94; 1.08 |
| The last upload of round 1; of round 2 | Long training; fault | Long training; late start | Long training; late start |
| Of trainings, round 1: long training / fault | 192 / 1 | 202 / 0 | 199 / 1 |
| Round 2: long training / late start / fault | 138 / 84 / 5 | 90 / 115 / 0 | 130 / 89 / 2 |
| Of installs, round 1: long download / fault / late start of the download | 164 / 33 / 8 | 175 / 31 / 0 | 170 / 35 / 0 |
| Round 2: long download / fault | 225 / 6 | 229 / 2 | 225 / 5 |
| Their median link rate in round 1; in round 2 | 0.58; 0.58 | 0.85; 0.59 | 0.84; 0.59 |
| The last install of round 1; of round 2 | Fault; long download | Fault; long download | Fault; long download |
| **Uncounted** of round 1's 2,262 assignments: fault / late | 207 / 124 | 198 / 40 | 208 / 48 |
| Of round 2's 2,600 | 317 / 11 | 337 / 203 | 339 / 44 |

## How it was counted

- **The limit** is calculated for the median client: 320 s of training, then 13.1 s for the last update of 7.82 MB and 1.2 s for the last patch of 1.42 MB, at 0.956 of the link rates.
  It allows no time for encoding or a commit. The machine's bound is lower: the measured CPU time of servers and fleet, divided by 32 cores, is 54 to 57 s.
- **Shares** end when 90% of the installs of version 2 are done. A client counts from its first assignment until it installs its last round's version, by the spans of its history records.
- **A server** is sampled about ten times a second. It is on disk if a thread is in uninterruptible sleep, which also includes some kernel locks, and otherwise computing if a thread is runnable. A role's share is the mean of its nodes, leaders and followers alike.
- **A cause** is the client's step with the largest excess over that step's median. A fault takes precedence: the client was offline since its assignment, or the scenario interrupted or delayed its upload.

## What stands in the way

- **Missing work costs about as much as lost time:** 8 to 9% of the work was not counted, and the duration exceeded the limit by 7 to 9%. The median training of round 2 lasted 129 to 132 s, against 159 to 160 s in round 1.
  Faults took 9% of round 1's assignments and 12 to 13% of round 2's.
- **A round waits for slow processors.** Round 1's median update arrived at 185 s, and the commit began 30 to 36 s later. The tail from 90% to the last upload was only 5 to 16 s in either round, because the deadline ends it.
- **The two aggregators probably limit the uploads' peak.** The median upload took 1.13 to 1.15 times its link's time, against 1.03 to 1.04 in 0.5.0, which needs less CPU per update. No run with more aggregators confirms it.
- **The commit varies tenfold,** from about 2 s to 21 s. Run 1's first had a `grace` step of 15.8 s. Run 2's second had a `reduce` of 4.2 s and an `unmask` of 3.4 s. The three replicas always finished within 0.1 s.
- **A download takes five times its link's time:** a median of 6.2 to 6.7 s for a patch that needs 1.2 s. Over 2,000 clients fetch it at once, and the emulator decodes it on the same machine. The cause was not isolated.

## Not measured

- A steady state, server faults, several sites, concurrent jobs and real trainers. [The target's runs](target-runs.md) have longer jobs on separate machines, at earlier commits.
- The first download of the model, since emulated clients start with version 0, and the job's submission.
- Clients' disks and real installs. Emulated clients keep their state in memory and decode a patch once per process, so their install ends within 0.1 s of the download at the median.
- Servers' time in sending: their links are not shaped, and socket calls count as computing. What a waiting server waits for was not recorded either.
- The durations of check-ins, and the seal's progress on each aggregator.
- Any commit after e61fc5bd.
