# The target's runs

Every long scenario runs once, on commit 56a97a04. Later fixes are shown by short runs.

## The questions for separate machines

| Scenario | Question | Why one machine cannot answer it | Machines |
|---|---|---|---|
| `million_real_scale`, all 20 rounds | Do 36 server cores in three sites carry 10,500 real-size updates a round, also with one site gone? | Its servers alone have more than 32 cores, and [eight rounds](million-real-scale.md) showed five faults that no smaller run had | 36 server cores, 48 for the phones, a collector |
| A short run with three sites | Does a power loss of all servers at once lose or change a version? | Killing a process keeps the page cache, so one machine does not test `fsync` | Some of the same machines, afterwards |

The machines have 22 GB of usable disk and a limit of 20,000 open files each. Six aggregators need 45 GB each, so the 24 aggregator cores are twelve machines of two cores,
as the manual's sizing rule says. That is the only change to the scenario.
