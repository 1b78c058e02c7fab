# Deadlines from measured times

## Problem

The timing model behind the design knew every phone's speed and link rate. The leader knows neither, nor
T, and the cost of a block varies by a factor of two. A deadline that is too early costs steps. One that is
too late costs time in every round that has a straggler, which with 2,000 phones is every round.

All figures below are single runs on a machine with a load average of 30 to 80 on 32 cores, so they show
what each change did to a symptom, not the final performance. docs/performance.md has that.

## The first round

Nothing is measured before round 1. Options:

| Option | Outcome |
|---|---|
| A generous guess, such as twice the training time | Rejected on paper. Later deadlines are chained to the first, so the excess of about 0.7 T stays for the whole job: 5% of a 15-round job |
| A second request from each client after its first step | Gives T but no upload rate, and doubles the leader's requests |
| No deadline until half of the cohort has delivered, then 0.15 T more | Chosen. Uneven fleets lose about a tenth of round 1 |

The same rule serves a block whose cost is unknown, unless at least three measured blocks cost the same.

## Noise in the training time

The first version took the median of the reports that had arrived. On realistic.toml (70 rounds) the period
then varied from 1.60 s to 2.35 s for T = 2 s, because each round's reporters are a different half of a fleet
with a spread of 25%. A short round cuts steps, and a long one does not give them back.

Each report is now divided by its client's known slowness. Together with wider margins on the client (below):

| | Period, rounds 20-44 | Late uploads per round | `discarded_work` | `effective_ratio` |
|---|---|---|---|---|
| Median of reports | 1.60-2.35 s | 3.1 | 0.115 | 1.144 |
| Normalised reports, wider margins | 1.92-2.17 s | 1.2 | 0.085 | 1.114 |

The two changes were measured together. The period's spread is the first one's; the late uploads are mostly
the second one's. The client now plans with the lower median of its last four rates instead of the median of
three, keeps 3% of a round for jitter, and uses 4 bits only with 20% to spare. A late update loses every
step, while 2 bits lose little.

Waiting on the server for every upload in progress was rejected: it adds to every commit of a large cohort.
The leader waits only if the round is short of `clients_per_round`.

## Failover: a wrong guess

The first version stored the deadlines in the replicated record. The record of version r is written before
round r+2 has a deadline, so a new leader had only one of the two, and restarted the other from its own
start. Every failover then delayed the *next* round by 6 s, although the failover itself took under 2 s.

No deadline is stored now. A new leader computes both from the commit times, which the record has anyway.
With the fix in journal/selection.md, faults.toml went from 1.447 to 1.071, and its median round from
5.34 s to 4.05 s.

## Delays that nobody measures

With slow uplinks, the deadline follows the second term of the formula (download + training + upload).
Latency, encoding and saturated servers are in none of the reported rates, and the median phone managed
only 11 to 16 of 20 steps. More margin for everyone would cost the fleets that do not need it. Instead the
leader adds half of the median needed client's shortfall to that term, and lets the addition decay.

For a transfer-bound job the ratio is (X + w) / 2w, where w is the share of steps done and X the transfer
time in units of T. It falls as w rises, so waiting for the median client's last step always pays.
