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

## A failover of the key holders

Two threads sum masks ahead, because more delay the envelope checks. A new leader used the same two for all recorded masks. It now uses every thread for those, and for a release.
2,000 masks of 3.1M words took 3.18, 3.14 and 3.18 s on two threads, and 2.22, 2.32 and 2.36 s on three, which is all that I had ([script](experiments/format/mask_threads.py)).
Followers that sum ahead would remove the delay, at three times the key holders' CPU time in every round. Not built.
