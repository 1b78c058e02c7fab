# Concurrent jobs on the leader

## Problem

A canary waited behind a paused job, and five locales needed five clusters. "The current job" was in the record, the supervisor and the node protocol, and its runner wrote the timeouts of the whole cluster.

## The allocator

Each job's scheduler already decides whether it needs a client. So the allocator only orders the offers, and moves clients when that is not enough. One rank function serves both.

| Option | Verdict |
|---|---|
| Offer in the order of priority | The highest job takes everything. Not built |
| Quotas from a flow over the groups of eligible clients | It needs the number of online idle clients, which no node knows. Not built |
| Equal shares of the cohorts | Six clients and two jobs that need four: neither commits. So minimums are filled in a strict order |
| **Ranks: minimum, margin, share / priority, surplus, blocked** | Chosen |

- A job's count includes the idle clients that it declined in its last four periods. That measures whether it could use others, so a narrow job needs no rule of its own.
- The strict order let a job that can never reach its minimum keep every client. A job is now *infeasible* if even the clients that it may take are too few.
- At first the margin was part of the minimum, and the hysteresis always applied. A job that needed all its 40 eligible clients then got none.
- A move first reached only the donor's announcement, so the receiver counted a client that never heard of it. The deterministic simulation found that.
- A moved client loses its round. A graceful release would need the donor's round to close, which a stuck job's never does.

## What else was sized for one job

| Part | Change |
|---|---|
| The record | Running and paused jobs are inline, which limits their cohorts together. An index blob per job would add an fsync and a fetch to most commits |
| Writes | Transitions that arrive during a write share the next one. Blobs from 4 MiB on are prefetched if another job runs, so they hold no lock. Neither gain was measured by itself |
| Announcements | Only changed jobs are sent. A job that is still loading keeps the former leader's entry |
| Failure timeouts | A setting, by default that of the longest rounds. With the shortest, a canary's 1 s would fail the link probes of a large job |
| Key holders | The pause between two writes was taken per round, and each job could cache half of the memory |

A paused job reserves no budget, because nobody knows whether it will resume. The check moved to the resumption.

## Measurements

All are from a 32-core machine that other work kept at a load of 50 to 100, so they bound the cost from above.

- The deterministic simulation with three competing jobs and random faults: 0 of 60 seeds failed (`python -m tests.deterministic.run --other-jobs`).
- 16 private jobs of 20 clients and an evaluation on real processes, T = 6 s, 3,000 phones: no violation. The first job's ratio was 1.11 over 14 rounds, and the others' 1.15 to 1.29 over 12.
  An earlier run at a higher load had 1.79 to 2.10.

## Found afterwards

- The download cache held eight times the models of every job in the view, which includes the latest ended ones. An idle aggregator thus kept several times its former limit, and the test of bounded disk use failed.
  The limit now follows the open jobs together, or the largest ended job if that is more.
- Two backup tests seemed to show a backup without blobs. The blobs were there: an ended job's references had moved from the record into an index blob.
