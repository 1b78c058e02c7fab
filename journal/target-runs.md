# The target's runs

Every long scenario runs once, on commit 56a97a04. Later fixes are shown by short runs.

## The questions for separate machines

| Scenario | Question | Why one machine cannot answer it | Machines |
|---|---|---|---|
| `million_real_scale`, all 20 rounds | Do 36 server cores in three sites carry 10,500 real-size updates a round, also with one site gone? | Its servers alone have more than 32 cores, and [eight rounds](million-real-scale.md) showed five faults that no smaller run had | 36 server cores, 96 for the phones, a collector |
| A short run with three sites | Does a power loss of all servers at once lose or change a version? | Killing a process keeps the page cache, so one machine does not test `fsync` | Some of the same machines, afterwards |

The machines have 22 GB of usable disk and a limit of 20,000 open files each. Six aggregators need 45 GB each, so the 24 aggregator cores are twelve machines of two cores,
as the manual's sizing rule says. That is the only change to the scenario.

## The real size, first attempt

It had 48 cores for the phones, and was stopped in round 4. **The emulator was the limit:** the fleet's hosts were 85 to 95% busy, with up to 36% of stolen time besides. An update that takes 5 s to encode took 9 s at the median and 26 s at the 95th percentile.
Rounds 2 and 3 counted 5,973 of 8,450 assignments each, after 11 and 19 s of grace. That answers nothing about the servers, so the fleet's cores were doubled. The eight-round run had the same 48 cores, which may explain its late updates.

It also showed a fault of the product. A prefetch announced no sizes, so a distant follower fetched each blob on one connection, at 22 MB/s: the 6 GB model took 250 s of the submission's 313.
Beside a second job, a commit's sums and master are prefetched too. The second attempt has that fix, 5597bf34, and no other change.
