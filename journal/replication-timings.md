# Timings of commits and failovers

Measured for release 0.2.0.

`python -m benchmarks.replication commit blobs failover restart idle partition` runs replica processes on
loopback with one shared disk. These figures are from a 32-core AMD EPYC machine that other jobs kept at a
load average of 25 to 65. Failover hits the leader together with its etcd member, and ends at the next commit.

| Three replicas unless stated | Median | Range |
|---|---|---|
| One durable file write, for comparison | 1.9 ms | 1.6 to 15 ms |
| Commit without new blobs, 1 / 3 / 5 replicas | 4.0 / 11 / 14 ms | up to 5.3 / 30 / 45 ms |
| Commit with four new blobs, 7 MB | 45 ms | 34 to 77 ms |
| Commit of 450 MB, at a load average of 7 | 1.5 s | 1.3 to 2.3 s |
| The same with the leader's link limited to 170 MB/s ([method](commit-cost.md)) | 2.8 s | 2.7 to 2.8 s |
| Commit of 6 GB | 22 s | one run |
| 450 MB / 6 GB with all processes on 2 cores beside 4 busy loops; no election | 3.0 s / 35 s | 2.8 to 4.3 s / one run |
| Failover after SIGKILL | 0.57 s | 0.46 to 0.71 s |
| Failover after SIGSTOP | 1.6 s | 1.57 to 1.67 s |
| Failover after a partition | 1.6 s | 1.47 to 1.67 s |
| Failover after SIGTERM | 0.09 s | 0.08 to 0.20 s |
| First commit after starting all processes | 1.2 s | 1.0 to 1.6 s |
| Idle replica | 0.9% of a core, 57 MB | up to 1.8% |
| Idle etcd member | 2.1% of a core, 34 MB | up to 2.6% |

`python -m benchmarks.history` runs three replicas in one process, without etcd, on the same machine at a load
average above 30. Each figure is the range of three runs of 127 commits and 5 takeovers.

| | 1 job of 128 rounds | 10 jobs of 10,000 rounds, 100,000 revocations |
|---|---|---|
| Largest `record.json` | 52 to 56 kB | 54 to 58 kB |
| Logs in the aggregators' view | 4.8 kB | 5.7 kB |
| Commit, median | 32 to 60 ms | 49 to 75 ms |
| From a resignation until the successor has loaded the job | 125 to 142 ms | 128 to 142 ms |
| Start of all three replicas | 0.1 to 0.2 s | 29 to 67 s |
