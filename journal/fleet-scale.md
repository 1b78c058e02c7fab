# 20,000 phones on one machine

All figures are single runs on a 32-core machine that other jobs kept at a load of 30-60.

## The cost of one phone

`wide.toml` has 2,200 phones that train in lockstep. Their CPU time must not be what the run measures.

| Step, per 1M parameters | CPU time |
|---|---|
| New Gaussian samples (rejected) | 13.3 ms |
| Sum of two windows of precomputed tables (chosen) | 0.3 ms |
| Encode to 4 bits | 0.8 ms |
| Provisional block | 1.0 ms |
| Apply the patch / hash the revision | 3.5 / 1.6 ms |

A window's offset is a hash of the round, the chunk and the phone, so any chunk can be generated again alone.
The same generator therefore serves small uploads, large uploads that hold no bytes, and the audit.

Generating at the end of a round would put all 2,200 phones' work on the critical path at once. A phone does it
at a random step instead, and sleeps for the measured encoding time after its last step. With steps timed from
the round's start, the median 12 s round took 12.02-12.07 s. Workers used 12-26% of a core each between
bursts and 8.2 cores in all, kernel time included.

## What broke, in order

| Symptom | Cause | Change |
|---|---|---|
| The leader spent 90% of its time in handshakes with 5,000 phones | Handshakes cost 2-3 ms ([connection-cost.md](connection-cost.md)), and clients had given up on most of them | Skip a handshake whose peer has closed; spread the first check-ins |
| Shaping 20,000 links did not finish | Quadratic cost of HTB classes ([link-shaping.md](link-shaping.md)) | One class per link |
| 15,700 connections at the leader, all timing out, for minutes | It accepted faster than it served, and clients retried every 5 s | Accept 2 instead of 16 per callback while handshakes queue; backoff up to 60 s |
| Three leaders in a minute and no commit | A starved leader lost its lease. 3,400 clients then connected to all coordinators and gave up each attempt after 3 s | The timeout doubles after each timeout. Workers run at a lower priority than servers |
| The leader at 100% CPU, and round 3 not committed 15 s after its uploads | Once a version was overdue, every invited client polled every 0.75 s, which delayed the version further | The hold is at least the roster's size / 500 s |
| Round 1 had 2,195 of 2,200 updates and waited for its deadline | At this size one client is always missing | Seal at 99% once no upload is in progress |
| A 2.3 s download took 7 s | Suspected: the emulated network ran inside the aggregators' `send` calls | Receive packet steering in the router |

The last three changes were measured only together, with 8,000 phones and 2,000 a round. Before them, versions
1 and 2 came at 21.5 s and 39.7 s. After them, versions 1 to 4 came at 20.7, 32.9, 45.8 and 57.9 s, and a download
took 4-5 s.

## What limited it next

[wide-critical-path.md](wide-critical-path.md) continues from this state.

During a download burst the machine has 2-3% idle time and spends half of all CPU time in softirqs. A 1.3 Mbit/s
link may burst only two packets, so every packet crosses the router, an ifb device and an HTB timer alone. Not
tried: GSO packets of two segments, and an idle machine.

| Run | Result |
|---|---|
| `wide.toml`, 8,000 phones, 6 rounds | Median round 12.9 s, `effective_ratio` 1.26, `counted_work` 1.00, commit p99 3.9 s |
| `wide.toml`, 20,000 phones, 3 rounds | 137 s of set-up; rounds of 12.1 and 15.4 s, `effective_ratio` 1.46, `counted_work` 1.00 |
| `large_blocks.toml`, 3 rounds | `counted_work` 0.99, 0.60 server CPU seconds per update, 1.3 GB per aggregator, 1.4 fleet CPU seconds per update |

No run had a violation. The ratios of such short jobs include the last round's transfers and commit in full.

In `large_blocks.toml` a 16 s upload took 38 s. The aggregators fell more than 10 s behind their socket buffers,
so 23 of 220 clients took a delivered update for a stall and sent it to the other aggregator too. A client now
waits three stall timeouts for the answer to a fully acknowledged body. The gain of that change is not measured.
