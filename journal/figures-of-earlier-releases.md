# The figures of releases 0.3.0 and 0.4.0

These stood in the manual until the runs of 0.5.0 replaced them. Other entries compare with them. Goals are in parentheses, and **bold** marks a miss.

The figures measured release 0.3.0, and those of `private_training` and `few_chats` 0.5.0. Unless a row says otherwise, it is one run on AMD EPYC virtual machines, with the production policy, epsilon 8, synthetic
updates, TLS and links shaped by `tc`. Moving one raw block one way takes T on the median download link. Only `lossy_links` has latency and loss.

Most of these runs were not repeated for 0.4.0, whose [commits](bugs/new-last-commit-overwritten.md) take one more round trip and file write, and whose private updates cost
[more CPU time](bugs/E2-range-verdict.md). In a shortened run of 0.4.0, `main_job` has an
[`aggregation_error`](bugs/F-aggregation-error.md) of **0.16** (0.06).

Three scenarios [compared 0.3.0 with most of the fixes](cost-of-fixes.md) of 0.4.0 on 32 cores. These are medians of three runs.
`large_blocks` now misses its goal for server CPU in every run, and its aggregators need 24% more memory. Expect 0.4.0 to need more than the sizing below.

| From 0.3.0 to 0.4.0 | Server CPU per update | `effective_ratio` | Median commit |
|---|---|---|---|
| `faults`, beside `realistic` | 85 to 95 ms | 1.054 to 1.060 (1.08) | 185 to 201 ms |
| `realistic`, 40 of 300 rounds | 45 to 58 ms | 1.057 to 1.055 (1.06) | 169 to 231 ms |
| The same beside `faults` | 44 to 53 ms | 1.052 to **1.060** (1.06) | 176 to 255 ms |
| `large_blocks`, 4 of 6 rounds | 0.28 to **0.45 s** (0.30 s) | 1.095 to 1.146 | 1.96 to 2.33 s |

The ratio counts steps against the median client's speed. Standby clients start rounds early, which can push it below 1.
`slow_compute_share` is 0.25 for a fair choice.

## On separate machines

These run with `fedlap simulate-hosts`. The machines' speeds differ up to threefold, and their network tunnels use the same cores as the servers.
The four runs are on different commits, which the [journal](release-runs.md) lists with the causes of the misses.

| | `main_job` | `real_scale` | `full_size` | `tenfold_real_scale` |
|---|---|---|---|---|
| Clients a round, of the fleet | 2,000 of 20,000 | 2,000 of 20,000 | 2,000 of 20,000 | 20,000 of 200,000 |
| Rounds, T, block size | 300, 12 s, 2 MB | 20, 160 s, 200 MB | 15, 160 s, 200 MB | 8, 160 s, 200 MB |
| Trained share of a block | 1/4 | 1/32, the default | 1/4 | 1/32, the default |
| Fleet | Uneven, charging windows | As `main_job` | Equal | Uneven |
| Killed | An aggregator, the leader; one pause | One server of each role | An aggregator, the leader | An aggregator |
| `effective_ratio` | **1.074** (1.05) | 1.051 (1.06) | 0.989 (1.05) | 1.036 (1.10) |
| `counted_work` | **0.944** (0.95) | 0.962 (0.95) | 0.999 (0.99) | 0.980 (0.94) |
| `discarded_work` | 0.083 | 0.079 | 0.009 | 0.055 |
| Median round, longest | 12.2 s, 17.5 s (18 s) | 153 s, 205 s | 150 s, 160 s (190 s) | 149 s, 163 s |
| Longest delay by a fault, in periods | 0.43 | **0.34** (0.15) | 0.07 | 0.03 (0.3) |
| Median commit, p99 | 0.9 s, 3.5 s | 7.3 s, 61 s | 7.7 s, 10.7 s | 12 s, 37 s |
| Upload per counted update | 495 kB (560 kB) | 8.8 MB (12 MB) | 53 MB | 8.6 MB |
| Download per counted update | 223 kB (250 kB) | 5.0 MB (8 MB) | 15 MB (25 MB) | 1.8 MB |
| Server CPU per counted update | 0.021 s | **0.13 s** (0.10 s) | **0.39 s** (0.25 s) | 0.084 s |
| `coverage` | 0.85 (0.80) | 0.38 | 0.32 (0.25) | 0.23 |
| `slow_link_share` | 0.24 (0.22) | **0.2395** (0.24) | | 0.25 |
| `slow_compute_share` | 0.17 (0.15) | 0.14 | | 0.14 |
| Leader changes | 2 (2) | 5 | 1 | 0 (0) |

No audit found a violation. `main_job` misses in counted work more than in time: its clients drop out, and its cohort is at the limit of 1.3.
`full_size` is below 1 because rotation lets newcomers start early. `real_scale` predates a fix for needless changes of leader. With it, a run of 8 rounds
and the same three kills measured 1.048, one leader change, and a longest delay of **0.16** periods.

## Scaling and sizing

The servers of the three runs with 200 MB blocks. Cores in use are averages over the job.

| | `real_scale` | `full_size` | `tenfold_real_scale` |
|---|---|---|---|
| Aggregators | 2, with 4 and 3 cores | 12 with 2 cores | 12 with 3 cores |
| Cores in use, of all | 1.2 | 4.2 | 9.6 |
| Peak RSS and disk of one | 0.89 GB, 25 GB | 0.65 GB, 14 GB | 0.83 GB, 22 GB |
| Three hosts with a coordinator and a key holder | 1 core each | 2 cores each | 4 cores each |
| Cores in use, of all | 0.6 | 1.0 | 2.3 |
| Peak RSS and disk of a coordinator | 0.49 GB, 6.4 GB | 0.65 GB, 7.5 GB | 0.64 GB (1.07 GB), 6.3 GB |
| Peak RSS of a key holder | 0.35 GB | 0.74 GB | 0.59 GB |
| From clients and to clients, per round | 20 GB, 11 GB | 112 GB, 33 GB | 197 GB, 42 GB |
| The same for 300 rounds, extrapolated | 5.9 TB, 3.4 TB | 34 TB, 9.8 TB | 59 TB, 13 TB |
| Mean per client of the fleet over 300 rounds, up and down | 0.30 GB, 0.17 GB | 1.7 GB, 0.49 GB | 0.29 GB, 0.06 GB |

The bytes leave out each client's first download of the model, and a long job's downloads are higher, since newcomers have more versions to catch up on.
An aggregator's disk must hold its part of one round's uploads, and those of a failed aggregator.

`benchmarks/scenarios/saturation.toml` gives aggregators more updates than they can take, to size them on your own machines; the
[journal](scaling.md) has the method. `benchmarks/overload.py` overloads one aggregator on one machine. An aggregator needs about two file descriptors per invited client: one for the poll, and
one for an update. The reduce was not measured above 16 machines. `python -m benchmarks.key_holders` sizes the [key holders](key-holder-records.md#speed).

### Key holders with 10 million charged clients

`python -m benchmarks.cost_ledger` runs three key holders and their load on three cores of a busy EPYC machine. Three jobs have each charged every client,
and four rounds have 8,450 updates each. The ranges cover two runs.

| Figure | Value |
|---|---|
| From the leader's kill to the next verdict | 0.9 to 1.4 s |
| Start; on an empty disk, over loopback | 1.9 to 2.6 s; 3.6 to 4.2 s |
| Longest stall of an event loop | 0.12 s |
| Peak RSS | 0.31 GB |
| Disk per charged update | 20.1 bytes, and twice that during a compaction |

## On one machine

`python benchmarks/run_scenarios.py NAME --seeds ...`, on 3 to 12 cores. The rows from `uniform` to `faults`, except the fixed cohort, [measured 0.5.0](scenario-goals.md#measured); the [journal](release-runs.md#the-scenarios-on-one-machine) lists the others' commits.

| Scenario | `effective_ratio` | Other figures |
|---|---|---|
| `uniform`: equal clients | 1.015 (1.02) | `counted_work` 1.00, `training_duty` 0.998, 4.0 upload bits |
| `uniform` with a fixed cohort, `job.tenure_rounds=10000` | 1.015 | No newcomer starts early, as it does under rotation |
| `realistic`: uneven clients, charging windows, 300 rounds | 1.033 (1.06) | `counted_work` **0.936** (0.94), `discarded_work` **0.074** (0.07), coverage 0.83, slow links 0.22, slow processors 0.16 |
| `hard_fleet`: slow, uneven uplinks, two seeds | 1.143, **1.236** (1.15) | Slow links **0.19** and 0.21 (0.20), 1.9 upload bits |
| `short_tasks` | 0.976 (1.10) | `counted_work` 1.00, 8.8 client-seconds per update (10) |
| `three_sites`, 41 rounds | **1.163** (1.10) | `counted_work` **0.92** (0.95); a site's loss delays a round by **1.3** periods (0.75) |
| `dead_replica` | 1.022 (1.08) | Longest round 7.4 s (12 s) |
| `few_examples` | | `time_ratio` 0.98, longest round 4.9 s, `participation` 1.00 |
| `faults`: twelve faults in 66 rounds | **1.081** (1.08) | `counted_work` 0.98, median round 4.04 s, longest 12.4 s (13 s) |
| `partial_faults`: 31 faults | 1.044 | The kill of all servers delays a round by **2.4** periods (2), and no other fault by more than 0.8 |
| `lossy_links`: 80 ms and 1% loss between two machines | 1.038 | Median round 39.9 s (42 s), `counted_work` 1.00, 3.2 upload bits |
| `aggregator_slice`: one aggregator's part of `full_size` | 1.080 (1.09) | `counted_work` 1.00, 4.0 upload bits, **0.49** server CPU seconds per update (0.35) |
| `wide`: 2,000 of 20,000 clients, on 32 cores | 0.988 (1.04) | Commit p99 0.57 s (1 s), and 2.8 s on a contended host; `counted_work` 1.00, coverage 0.44 |
| `large_blocks`: 200 MB blocks, 200 clients, on two machines with 32 cores | 1.070, 1.093 | **0.31 and 0.46** server CPU seconds per update (0.30), `counted_work` 1.00, RSS under 0.6 GB. An earlier run [stalled](release-benchmarks.md), for an unknown reason |
| `private_training`: SmolLM2 at epsilon 8, on 19 Xeon cores | 0.914 (1.10) | `time_ratio` 1.087, 177 tokens per client-second. `counted_work` is 1.19, which includes the selection of the 12 largest of about 15 updates |
| The same with the engine on Q4_0, 3 clients on 4 cores, three runs | **1.20 to 1.23** (1.10) | 864 to 885 tokens per client-second; release 0.4.0 has 222 to 239 |
| `few_chats`: 2,000 clients a round with a median of 13 chats, on 32 cores | 1.290 (1.30) | `counted_work` 0.78, with a budget of 12 steps from round 8 |
| `real_training`: SmolLM2 without noise, on 32 cores | **1.11, 1.42** (1.06) | `counted_work` 0.99-1.00, 0.72 patch bits, `training_duty` 0.95. The machine was shared, and training itself varied by as much |

The longest round of `faults` is the kill of all servers, whose processes then start together on the same cores.
[quality.md](../docs/quality.md) has the loss against a sequential, uncompressed job.

### What overlap and compression each give

`uniform`. `--set job.overlap=false` switches overlap off. `--set job.upload_bits=16 --set job.download=raw
--set job.secure_aggregation=false` switches compression off.

| Overlap | Compression | Theory | Measured |
|---|---|---|---|
| off | off | 3.0 | 3.47 |
| on | off | 1.5 | 1.82 |
| off | on | 1.3 | 1.53 |
| on | on | 1.0 | see above |

Theory leaves out three costs. Packet headers make every transfer 4.6% longer, which is 0.09 T for two raw
blocks. A commit takes about 0.1 T. And a round that does not overlap waits for its slowest upload: 5% are cut midway,
and some of those start again at another aggregator, which costs half an upload until the deadline ends the wait.
Overlap divides these costs by two, and hides them entirely once transfers are compressed.

### Other fleets

The files in `benchmarks/scenarios/` describe them.

| Scenario | `effective_ratio` | `counted_work` | Remark |
|---|---|---|---|
| `slow_uplinks` | 1.05 | 0.99 | |
| `heavy_tails` | 1.07 | 0.92 | |
| `two_blocks` | 0.98 | | T = 1 s |
| `short_windows` | 1.02 | | |
| `quarter_cut_off` | 1.08 | 0.98 | One round waits for added clients |
| `few_online` | 1.33 | 0.77 | Limited by the clients that are online |

### A million revocations

`python -m benchmarks.revocations` runs three coordinators, two aggregators, three key holders and an issuer, without a job, on three cores of a busy machine.
10,000,000 devices are enrolled and charged, and both lists have 1,000,000 entries. This is one run.

| | Measured |
|---|---|
| The issuer's CPU time, with TLS: enrolment; renewal; forged chain | 3.1 ms; 1.8 ms; 2.1 ms |
| Revoking the last 100,000 devices | 17 s |
| Failover after a leader is killed: coordinators; key holders | 0.9 s; 1.7 s |
| A node's start: intact disk; empty disk | 3.5-4.3 s; 4.6-7.5 s |
| Longest stall of an event loop; largest process | 124 ms; 660 MiB |

## Beside Flower

[benchmarks/peers](../benchmarks/peers/README.md) runs Flower 1.42.0 and fedlap alternately on the same links, with T = 8 s. Each range covers three
runs on 8 idle cores. A factor is Flower's figure over fedlap's, run by run.

| | Round period / T, 4 MB blocks | MB per update, up + down | Server CPU seconds per added 16 MB update | Fixed CPU seconds per round |
|---|---|---|---|---|
| fedlap, masked, `upload_bits = 4` | 1.00 | 1.06 + 0.23 | 0.037-0.042 | 3.2-3.6 |
| Flower with SecAgg+, gRPC API | 6.15-6.17 | 16.8 + 4.5 | 0.70-1.00 | 0.2-0.8 |
| Factor (goal) | 6.2 (4) | 16.5 (10) | 18-26 (10) | |
| Flower with SecAgg+, SuperLink | 13.1-13.6 | 17.0 + 10.7 | 2.7-3.0 | 2.9-6.3 |
| fedlap, `secure_aggregation = false` | 0.99-1.00 | 1.09 + 0.12 | 0.025-0.039 | 4.6-4.7 |
| Flower without SecAgg+, gRPC API | 3.05 | 4.3 + 4.3 | 0.29-0.46 | About 0 |
| Factor (goal) | 3.1 (2.9) | 7.1 | 12-16 (8) | |

- Flower offers SecAgg+ only on its SuperLink. The gRPC row runs the same workflow and mod through an adapter, as the best case for Flower.
- Flower ships no compression and trains every value. fedlap's masked row trains a quarter of them, with 32 clients and a minimum sum size of 16. Its default would
  train 1/64 there, and move 0.07 + 0.03 MB. Flower has 8 clients, and 3 on the SuperLink.
- fedlap's CPU includes the key holders and three durable replicas. Flower uses less in total below 3 to 4 clients with secure
  aggregation, and below 10 to 17 without. fedlap's worst run against Flower's best gives a factor of 16.7 masked, and 7.5 plain.
- An added 16 MB update costs Flower's gRPC server 124-232 MB of memory, and fedlap's servers under 1 MB.
