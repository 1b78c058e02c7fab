# The leader's work follows the changes

## The problem

At 5ec8c67f the leader's event loop was half busy at the target's size, with scans of all invited clients. A prototype with stub aggregators failed over in a loop at 50,000 clients and 24 aggregators.
Its profile had three kinds of cost:

- Per client and tick: `refresh_plans`, the allocator's demand, and the sets of deliveries.
- Per client and aggregator: each announcement listed both whole cohorts, and was encoded once per aggregator.
- Per pair of aggregators: each exchange rebuilt the list of addresses.

The goal: 100,000 invited clients, 48 aggregators and 13 jobs take at most half of the loop, with no stall above 250 ms and no election. 10,000 clients take at most 0.1 cores.

## The benchmark

`python -m benchmarks.leader_load` runs three real coordinators. Stub aggregators speak the real protocols over TLS, and the key holder's release is a stub.
Each invited client reports after every announcement and every 25 s. Idle clients arrive at the rate that a real aggregator reports. An operator asks for a status, a funnel or the dashboard every second.
The run ends with a SIGKILL of the leader.

The stub clients never drop out and load at once, and 92% of the members deliver. Blocks are tiny, so a commit costs only what grows with its updates.

## Results

**Both goals for the loop's share are missed, and so is the stall's at 100,000 clients.** No election occurs. One run each, at 51cfc18d, with rounds of 160 s, on quiet AMD EPYC machines of four cores.

| Invited clients | Share of the loop | Longest stall | Median commit | Takeover; its longest stall |
|---|---|---|---|---|
| 105,000 | **0.68** (0.5) | **0.74 s** (0.25); 0.23 s in the first round | 3.9 s | 25 s; 0.34 s |
| 10,600 | **0.41** (0.1) | 0.07 s | 0.6 s | 5.1 s; 0.11 s |

A host with a load average of 45 to 70 gave 0.74 and 0.34, a few commits earlier.

5ec8c67f committed nothing at either size in 480 s, and had six elections. Those runs used the first stub, which reported too many idle clients, and the leader shared its core.
So each change was measured at a size that all versions survive: 26,000 clients, 12 aggregators, 4 jobs and rounds of 60 s. Each row adds to the one above.
They are single runs on the busy host. Its load fell from 53 to 23 meanwhile, so a difference below 0.1 means nothing.

| Change | Share of the loop | Longest stall, s | Median commit, s | Sent, kB/s | A takeover's longest stall, s |
|---|---|---|---|---|---|
| 5ec8c67f | 0.73 | 0.56 | 4.0 | 285 | 1.21 |
| [The new allocator](allocator.md) | 0.62 | 0.42 | 1.4 | 240 | 0.89 |
| Columns, and an early exit in the fleet's sample | 0.54 | 0.25 | 1.3 | 282 | 1.84 |
| Deltas, incremental deliveries, cached addresses, fewer polls, sliced replies | 0.30 | 0.09 | 0.7 | 76 | 0.40 |
| A cohort as one field of the record | 0.33 | 0.16 | 0.7 | 87 | 0.21 |
| Cheap refusals of idle clients | 0.25 | 0.17 | 0.6 | 80 | 0.34 |
| Fewer objects for the garbage collector; a takeover in smaller steps | 0.30 | 0.13 | 0.8 | 81 | 0.17 |

The fourth row's parts were not measured apart. The last three rows show only at full size. There, idle clients fell from 17% of the profile to 4%, and the longest collection from 0.69 s to about 0.3 s.

## The design

**Columns.** `ClientTable` has one NumPy array per field. Rows are appended in the order of the invitations, and compacted at a commit, so ties break as they did with a dictionary.
In five fleet-model scenarios of 30 rounds (plain, short tasks, a lost cohort, a failover with clients that never load, a scarce fleet), every round counted exactly the same updates as at 5ec8c67f.

A report still writes its row in Python. A batch has about five reports per job, and an array operation on five elements is slower than five assignments.

**Counters.** The table counts its clients by state. A round keeps its sets of delivered and missing members, and gets only the new deliveries, unless an aggregator was lost.
The funnel groups rows by reason code and by an index of distinct attributes.

**Deltas.** An entry names its base entry, and lists the added and removed clients. A new round starts from the newest one. The leader keeps four bases, and encodes each delta once.
An aggregator that lacks the base refuses the entry, and gets a complete one at once. Deadlines count from the entry's creation, so that its bytes can be reused.

An aggregator keeps no map from client to job. It looks a client up in each job's sets, newest entry first.
So a process that answers check-ins needs only the view and the request's `CheckInUpdate`, which can be forwarded as it is.

**The record.** Replication sends a record as a difference of comma-separated fields, and each member was one field. That took Python time per member of every job, for each write and follower.
A cohort is now one field. Blobs for cohorts would also shrink the record, but would add a round trip to each commit and a new kind of damaged file. They were not built.

**Idle clients.** Each was offered to every job, through all layers. A full job now says so in one comparison for most of a round.
The leader's demand had a minimum of 1 and a maximum of 100 check-ins a second per job and aggregator. So it grew with jobs times aggregators, and a job of 100,000 on six aggregators took 202 s to start.
The minimum is now 6 per job, and the maximum 2,500 for all jobs together.

## Wrong guesses and failures

- The scans were expected to dominate. With 13 jobs, idle clients did: at 10,000 clients, 86% of the first profile was their routing. That run's stub reported the sum of the jobs' demands, where a real aggregator reports at most four times the largest. The stub was corrected, and idle clients still took a fifth.
- The columns were expected to end the long garbage collections. They lasted up to 0.7 s, because the collector visits every element of a set of ids. A dictionary of strings is not tracked, so the largest sets are now such keys.
- The busy host was blamed for the missed goals, because a report took 2.5 times as long to decode in the leader as in a microbenchmark. Quiet machines gave the same shares.
- Thirteen jobs that start in the same second can stall. Two opened round 1 with exactly `min_updates` members, while the others were getting their minimum, and 8% of those never delivered. Only the newest round admits clients, so round 1 waited for its extensions. That is not fixed. The benchmark submits its jobs 3 s apart.
- Different timing of the exchanges made a deterministic allocation test fail. A round without a deadline waited for members that had withdrawn. It no longer does.

## What stands in the way

The profile is flat, and all of it is Python. About 0.35 of the loop does not depend on the clients, and 100,000 of them add about 0.3.

- **The exchanges.** 48 aggregators are polled 100 times a second, whatever the clients do. At 10,000 clients that takes about half of the time, the jobs' timers a sixth, and the revocation leases a tenth.
  Fewer polls would delay invitations beyond a check-in's timeout. An aggregator should send its batch when it has one, over one open stream.
- **The reports** take 31% at 100,000 clients: a JSON decode, and about 25 writes each. Aggregators could send columns, which the table would take in one array operation.
- **A commit.** The selection of updates, which is the likely cause of the longest stall, and the ranking by budget in a job that budgets limit, still loop over a cohort in Python. So does the allocator's grouping, while another job lacks clients.
- **The record** holds all cohorts, so each write encodes, hashes and stores about 5 MB at 100,000 clients.
- **A takeover** processes one report per invited client before the last aggregator gets an answer. At 100,000 clients that is longer than the 10 s after which an aggregator of a cluster with sites reports that it has no leader.
- `RevocationOwner._has_new_node` lists all aggregators for each one's answer: 1 to 2% of the loop's time at 48.
