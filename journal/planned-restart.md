# Restarts and crashes without lost updates

## Problem

A model tester saw a rolling restart lose 8 to 23% of three rounds' updates. SIGTERM ended an aggregator like a crash, and a round waited only briefly for updates to be sent again.

My first scenario had equal phones and lost nothing, because all of them could repeat an upload within the grace. With uneven links
(`benchmarks/scenarios/restarts.toml`: cohorts of 65, T = 5 s, transfers as long as training, three cores) it lost 33 updates in the restart, and 20 in a crash at the seal.
Restarts of coordinators and key holders lost none, so only the aggregator changed.

## A planned stop

| Option | Verdict |
|---|---|
| **Drain, and exit after the commit** | Needs one flag in the status. A stop takes up to two rounds, so the service manager must allow that |
| Hand the spool to a peer | Seconds instead of rounds, but it needs twice the spool, shows plain updates to a second machine, and fails with one aggregator. Not built |
| Keep the spool across the restart | An update would outlive the process on disk, which the unlinked files rule out. Not built |

A draining aggregator is the clients' last resort, so with overlap a sole one would never become empty. It therefore refuses rounds later than those that it holds.

## A crash

Losses had three causes. The grace covered only updates up to `clients_per_round`, was at most three times the missing share, and began only if a *complete* update was lost.
A round now waits for members that are present, also after the loss of incomplete uploads, and the next round does so too.

That alone was the worst variant. A client suspends a late upload in favour of the next round's, so the round waited for updates that nobody was sending.
The client now exempts an upload that an aggregator lost. Moving the announced deadline would do that too, but slow clients would then train longer and be late themselves.

| Crash at the seal, one or two runs | Lost updates | Longest delay, in periods |
|---|---|---|
| Before | 20 | 0.38 |
| The round waits | 13 | 1.10 |
| And the client sends the lost upload first | 0, 0 | 0.88, 0.83 |

The wait is now also limited to twice the planned transfer time, because a dead connection looks like an active upload.

## Result

`restarts.toml`, three alternating runs of one commit, with the drain and both crash changes switched off and on. Each cell has the uncounted updates, then the longest delay in periods.

| | Off | On |
|---|---|---|
| Rolling restart of nine servers | 27, 20, 12; 0.91, 0.84, 0.33 | 0, 0, 0; 0.09, 0.18, 0.08 |
| Crash at the seal | 19, 17, 19; 0.32, 0.41, 0.30 | 0, 0, 0; 0.54, 0.73, 0.68 |
| Crash during the uploads | 3, 9, 0; 0.12, 0.09, 0.06 | 0, 0, 0; 0.05, 0.07, 0.17 |
| `effective_ratio` | 1.041, 1.056, 1.045 | 1.035, 1.026, 1.037 |

So a crash near a round's end now delays it about twice as long, and the job still gains. A rolling restart took 26 s instead of 17 s.

One pair of runs had default updates, 150 clients a round, T = 12 s, 6% dropouts and two aggregators. Three crashes left 28, 21 and 21 updates uncounted before, and 12, 7 and 13 after; about 2 a round are late without a fault.
Their delays went from 0.24, 0.24 and 0.26 periods to 0.46, 0 and 0.45. Most of the remaining clients made no further request for their update, as those do that have dropped out.

## A leader is lost with its site

In a full run of `three_sites.toml`, three rounds counted 126 of 206, 160 of 229 and 105 of 210 received updates. Each had a change of leader just before its seal.
Only the former leader knew what the lost aggregators held, so the new one saw no loss and sealed at once. In the third round nothing was lost at all: a restarted leader sealed
after two of four aggregators had answered. An aggregator that has never answered a leader now counts as having lost any undelivered update of the rounds that this leader inherited.
The cost is that, while an aggregator is dead and not drained, a failover also waits for members that are merely late. That wait was later [bounded](scenario-goals.md#waiting-for-lost-updates).

## An independent test

A model tester who wrote none of this tried it on real processes, once each. One of three clients withheld its update, so the round could not be committed.

| Signal | Exit after | Outcome |
|---|---|---|
| Two SIGINT and a SIGTERM to `cluster up` | 0.8 s | No process remained |
| SIGTERM, paused job | Under 0.5 s | Five uploads were sent again, and the job finished |
| SIGTERM, plain job; the update is released after 0.5 s | 0.9 s | No upload was dropped |
| Two SIGTERM | 6.3 s, the drain's timeout | The second changes nothing; SIGINT is the documented immediate stop |

An independent load generator ran four times for 120 to 150 s: with spools of 60 kB and kills, pauses and cuts; with those spools and 31 SIGTERM; and twice with disk faults as well.
Its checker made one report: a coordinator exited with status 143 instead of 0. It had run for 0.3 s. That is the status for a SIGTERM before its event loop runs, and it stays.

## A failover of the key holders

Two threads sum masks ahead, because more delay the envelope checks. A new leader used the same two for all recorded masks. It now uses every thread for those, and for a release.
2,000 masks of 3.1M words took 3.18, 3.14 and 3.18 s on two threads, and 2.22, 2.32 and 2.36 s on three, which is all that I had (`journal/experiments/format/mask_threads.py` in commit 5ec8c67f).
Followers that sum ahead would remove the delay, at three times the key holders' CPU time in every round. Not built.

## A leader's stop

With one site down, each restart of a replica halts its group for about 4 s. In `shared_fleet.toml` the rolling restart stopped the leader during a commit, and its successor 2 s after the election,
before it had finished that commit. The round took 21.9 s instead of 11 s, which is the whole limit on a fault's delay.
After SIGTERM the leader now waits, for at most three failure timeouts, until the aggregators have the versions that were due within one. It does not wait for later ones, because with several jobs one is always due.
Waiting for the moment just after a commit would hide the whole restart of a single job, but would take up to a period. Not built.

The simulator had also compared only the number of the cluster's problems with that before the restart. It once stopped an aggregator that the new leader had not reached yet, which dropped 78 uploads. It now compares the nodes that have a problem.

## The stop of a follower or a key holder

With a site down, these halt their group too, and they stopped at once. In 300 rounds of `shared_fleet.toml`, a key holder's restart added 3 s to a commit that was already late, and the other one stopped a second after that commit.
Only the coordinators' leader knows which commits are due, and a key holder has neither its address nor a token for it.

| Option | Verdict |
|---|---|
| **The leader keeps a request open at every replica.** The reply announces the stop, and closing the connection permits it | One mechanism for both roles. Without a leader no request is open, so a whole cluster stops at once |
| A flag in the key holder's status, and a request that permits the stop | No idle connection, but status is polled every 5 s, and a key holder would wait that long for coordinators that have already stopped. Not built |
| A key holder waits for its next release | It knows neither the period nor whether the job is paused. Not built |
| A problem in `cluster status` while a commit is overdue | It protects only operators who follow the manual. Not built |

A leader that was cut off never closes its request, so a replica waits only for the latest one, and for at most 60 s.
