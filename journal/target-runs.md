# The target's runs

The plan was one run of each long scenario, on one commit. `shared_fleet` ran on 56a97a04. The real size needed two fixes, so it and the other runs on separate machines ran on 0c33e24d.
All had emulated trainers. `experiments/account_rounds.py`, which commit 5ec8c67f has, gave the rows below.

## The questions for separate machines

| Scenario | Question | Why one machine cannot answer it | Machines |
|---|---|---|---|
| `million_real_scale`, all 20 rounds | Do 36 server cores in three sites carry 10,500 real-size updates a round, also with one site gone? | Its servers alone have more than 32 cores, and [eight rounds](million-real-scale.md) showed five faults that no smaller run had | 36 server cores, 96 for the phones, a collector |
| `main_job`, all 300 rounds | Does the brief's own fleet meet 1.05? | On one idle 32-core machine, 30 rounds used 20 cores on average, yet counted 0.90 to 0.91 of the work. A quarter of the fleet on 14 cores counted 0.96 from round 5 on. So either the machine limits the bursts, or the servers do | 28 server cores, 40 for the phones, a collector |
| `aggregator_slice` | Are dense uploads of 50 MB still hidden, on aggregators of two cores? | The question is what two cores carry with a real network device and a disk of their own | Some of the real size's machines, afterwards |
| The promise check | Does a power loss of all servers at once lose or change a version? | Killing a process keeps the page cache, so one machine does not test `fsync` | Some of the same machines, afterwards |

The machines have 22 GB of usable disk and a limit of 20,000 open files each. Six aggregators need 45 GB each, so the 24 aggregator cores are twelve machines of two cores,
as the manual's sizing rule says. That is the only change to the scenario.

## The shared fleet, 300 rounds

The unchanged scenario ran on 28 cores of one machine, whose other four were busy. It counted 430,002 updates in 58 minutes, and the audit found nothing.

| | 300 rounds, 56a97a04 | First 55, 912e457f | Goal |
|---|---|---|---|
| `effective_ratio` | 1.003 = 0.963 / 0.960 | 1.009 = 0.981 / 0.972 | 1.05 |
| `max_other_job_ratio` | 1.007 | 1.002 | 1.10 |
| `discarded_work`, `client_seconds_per_update` | 0.067, 16.8 | 0.069, 16.9 | 0.10, 18 |
| Delay of the site's loss, and of the rolling restart | 0.19, **1.70** periods | 0.24, 0.48 | 1.0 |
| Longest round | 30.7 s | 17.0 s | |
| `slow_link_share`, `slow_compute_share` | 0.245, 0.205 | 0.231, 0.201 | 0.22, 0.18 |
| Peak memory of a coordinator, and of a key holder | 387, 339 MiB | 360, 280 MiB | 512 MiB |

In round 45 an aggregator restarted while a site was down. Its neighbour got all of their site's clients, which was half of the uploads, and the reduce took 10.8 s. A key holder's restart then hit the same commit.
Now a missing aggregator's clients spread over all sites, and every replica's planned stop waits for due commits. The two were not timed apart. An earlier run without them measured 0.77, so one run of 0.48 is weak evidence.

Counted work was 0.97 to 0.98 at night and 0.94 to 0.96 from round 160 to the end, when more phones were online and the machine was 93% busy. The fleet took 15.2 cores and 25 GB, and the servers 6.6 cores.

## The real size: two attempts that were stopped

**The first, at 56a97a04,** had 48 cores for the phones, and was stopped in round 4. The fleet's hosts were 85 to 95% busy, with up to 36% of stolen time besides, and the 95th percentile of an update's encoding took 26 s instead of 12.
Rounds 2 and 3 counted 5,973 of 8,450 assignments each. That says nothing about the servers, so the fleet's cores were doubled.

It also showed a fault of the product. A prefetch announced no sizes, so a distant follower fetched each blob on one connection, at 22 MB/s. Beside a second job, a commit's sums and master are prefetched too.
With the sizes (5597bf34) the submission of the 6 GB model took **154 s instead of 313**. In the first, 55 s were the upload to the leader and about 18 s its checks.

**The second, at 5597bf34,** was stopped in round 5, for two reasons.

- **No phone could send data to another site.** Of the upload requests to a remote aggregator, 2,795 failed and 70 were answered, and each fleet host had about 7,000 half-open connections.
  The router delays a phone's packets by forwarding them to a TUN device, and Linux does not forward a packet that early demultiplexing has matched to a local socket. So only a connection's first packet arrived.
  The earlier fix had a test that only connected. It now exchanges a byte, and the router turns that matching off (0c33e24d). Runs in namespaces on one machine have no relay, and were not affected.
  This fault was in the [eight-round run](million-real-scale.md) too. It very probably explains that run's late third after the site's loss, which I had suspected of the spool.
- **The key holders' leader had 62% of its time stolen** by its host. It fell behind with the masks, and the `unmask` step took 4, 17, 45 and 32 s, against 0.8 to 3.6 s in the first attempt.
  That leader needs 0.8 cores at this size, and nothing moves the role from a machine that is slow but answers in time. The three server machines with over 40% of stolen time were replaced, once.

## The real size, 20 rounds

**The answer is no on these machines: three sites carry the load, and two do not.** All 20 rounds of all jobs committed, with 217,231 updates and no violation.

| | Measured | Goal |
|---|---|---|
| `effective_ratio` | **1.231** = 1.142 / 0.928 | 1.06, with 0.95 counted |
| `max_other_job_ratio` | **1.241** | 1.10 |
| Delay of the site's loss, and of the rolling restart | **0.72, 0.78** periods | 0.15 |
| `server_cpu_seconds_per_update` | **0.135** | 0.04 |
| `commit_seconds.p50` | **25 s** | 5 s |
| `upload_bytes_per_update`, `slow_link_share` | 8.5 MB, 0.243 | 12 MB, 0.22 |

| Rounds | Mean seconds | Mean counted work | Late updates a round | Commit, s | Median seconds from training's end to delivery |
|---|---|---|---|---|---|
| 1 to 6: the jobs start | 164 | 0.94 | 34 to 611 | 9 to 64 | 22 to 33 |
| 7 to 14: a site is down, and the restart | 220 | 0.88 | 1 to 1,592 | 23 to 213 | 25 to 159 |
| 15 to 20: three sites | 151 | 0.99 | 2 to 53 | 5 to 16 | 24 to 28 |

T is 160 s, so the last six rounds alone would meet the ratio's goal. The third job ran only in the first two of them. With a site down, the eight aggregators were 86 to 97% busy or stolen, and uploads queued for two minutes.
The returned site had 46% of the spooled updates in round 16.

- **A machine's two cores were about one.** The tunnel of its virtual network took 0.6 to 0.7 cores under load, and 3 to 30% of its time was stolen over the run. The aggregators themselves used 6.3 cores of 24, as a mean.
  Dividing the cores among twelve machines solved the disk, but was not compared with six machines of four cores.
- **The commit competes with the uploads.** The median reduce took 13 s, against 2 to 4 s in quiet rounds. It waits for the busiest of twelve event loops, which sends a sum in pieces of 512 kB, one per iteration.
  Two seals failed because a peer reset a new connection; its handshake probably expired in the phones' queue. Giving the transfer threads nice 10 changed nothing on one machine (reduce 0.24 and 0.22 s, 19.5 and 16.8 updates a second), but that test
  did not reproduce the slow reduce. The next attempts are a port of their own for the aggregators' sums, as the replicas have, and a pause of the receivers during a reduce.
- **Blocks were fetched repeatedly.** An aggregator needs a 200 MB block to build a catch-up patch. One second's stall of its own loop restarted that download from another site, and four aggregators logged 44 to 91 failed fetches each.
  It now resumes (5a842c56), which has not run at this size.
- **The spool's writes** were 43% of the transfer threads' samples on the slowest aggregator. A script wrote 286 files of 7.9 MB at 90 MB/s on four idle aggregator machines, in different orders:

  | CPU ms per file | Shipped | `POSIX_FADV_DONTNEED` after each write | `O_DIRECT` |
  |---|---|---|---|
  | Four machines | 9.2, 12.2, 14.3, 13.9 | 5.0, 4.6, 7.6, 7.6 | 3.5, 2.0, 4.7, 4.4 |

  That would save 6 to 9 of an aggregator's 106 ms per update. Neither is shipped: a seal would then read the updates that it subtracts from the disk, and that cost was not measured.

## The main job, 300 rounds

**It misses: 1.123** = 1.034 / 0.920, against 1.05 and 0.95, with 657,439 updates and no violation. Release 0.3.0 measured 1.074 = 1.014 / 0.944 on 116 cores.

| Goal | Measured |
|---|---|
| Longest round, 18 s | **27 s**, when an aggregator was killed. The leader's kill and pause cost 0.12 and 0.37 periods |
| 3 bits per value | **2.995** |
| 250 kB down and 560 kB up per update | 246, 442 |
| Coverage 0.80, slow links 0.22, slow processors 0.15, two leader changes, `aggregation_error` 0.06 | 0.824, 0.243, 0.186, 2, 0.047 |

**The question of the machine is only partly answered.** Counted work was 0.91 to 0.93 in every twenty rounds, which is hardly better than on one machine. But two of the four aggregators had 27 and 34% of their time stolen, and the fleet's hosts were 60 to 75% busy or stolen.
The time goes between a version and the next training: the median client started 3.3 s after the version that it waits for was announced, against 1.0 s with a quarter of the fleet. The median commit took 1.2 s against 0.3.
A round of 12 s cannot absorb that, so clients train fewer steps and 20 to 130 updates a round come late. Whether the four event loops or the emulator cause the delay was not isolated; the same run with eight aggregators would tell.
From round 120 on, fewer than 100 clients stood by, and 70 to 90 assignments a round were never seen. Scarce budgets in a fleet of 20,000 are the likely cause.

## Real trainers

`private_training` ran on f7177ea2 with the engine, once on the 16-bit model and twice on Q4_0. [Performance](../docs/performance.md#real-trainers) has the figures. T was 2.4 to 2.8 s. In the first run, round 1's 8.6 s were a tenth of the job.
Rounds took 1.15 to 1.17 T at the median, and counted 1.22 to 1.25 times the budget's work. The held-out loss fell by only 0.016 to 0.06, as twelve clients a round learn little at epsilon 8.

`real_training` ran once on bdb48eec, with the engine, seed 77 and 32 idle cores. **It misses: 1.44** = 1.40 / 0.973 against 1.06, with 0.75 patch bits per value against at least 1. The loss fell from 2.85 to 2.07, and the audit found nothing.
Clients trained 93% of the time, yet the median round took 1.84 s with T = 1.41 s. So the excess is mostly inside their training rather than in waiting. Its cause was not isolated; a round's fixed costs weigh more now that the engine has shortened T.

## The aggregator's slice

One coordinators' machine, two aggregators of two cores, and 24 cores for the phones. `effective_ratio` was **1.095** = 1.092 / 0.997 (goal 1.09), with 3.98 bits per value and **0.352** CPU seconds per update (0.35).
The uploads are hidden: rounds 2 to 5 took 149 s on average with T = 160 s, and the whole excess is round 1's 270 s. The aggregators took 0.22 s per update of 53 MB, and were a quarter busy.
The run used three cores in all, so one machine would have sufficed.

## Power loss

[The promise check](promise-check.md) ran on four machines through five power losses of all servers at once.

## Not run

`real_scale`, `full_size`, `lossy_links` and the tenfold scenarios have no run of this release. No run combines real trainers with the million phones: a machine holds about twenty real trainers.
Of the three old leads, the stall of `large_blocks` did not recur in one run. The round of 196 s and the collapse at 20,000 clients remain unexplained. The real size had about 19,000 connected phones, and recovered from its overload.
