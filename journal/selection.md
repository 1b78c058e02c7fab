# Rotation by a steady stream of invitations

## Problem

A phone needs all blocks to train one, so cohorts must be sticky. They must also rotate through the fleet
(coverage), with bounded catch-up traffic, for jobs from 15 to 300 rounds and with no setting.

## Options for the rotation

| Option | Outcome |
|---|---|
| A fixed tenure, after which a phone is replaced | Rejected on paper: the first cohort expires all at once, and the prefetch limit then delays its replacement by many rounds. A tenure of 30 also never rotates in a 15-round job |
| Rank by total contributions in every round | Rejected on paper: in a small fleet, a standby phone and a member swap in every round, and each swap loses the provisional block |
| Invite at a steady rate; the cohort is the latest invited that are ready | Chosen |

The order of invitations never changes, so it is sticky by construction, and it fits in the cohort's list in
the record, so it survives a failover. The first default gave each known phone one tenure per job.

The limit on phones that catch up at once is 0.6 x `clients_per_round`, not the 0.3 of the starting design.
At round k of a first pass, catching up takes about 0.23 k + 1.5 rounds. By that estimate 0.3 to 0.4 reaches
a coverage of 0.35 in wide.toml, and 0.6 reaches 0.45. In realistic.toml the rate, not the limit, binds.

A client reports its own number of contributions. The leader then needs no table of idle phones, and none to
rebuild after a failover. A client that lies is invited more often, and gains nothing else.

## A limit cycle after every failover

In faults.toml the period settled into 6.4 s, 8.2 s, 0.3 s, for ever, after one fault. When two commits
follow each other at once, every member is still downloading the first patch at the second commit. The
readiness test allowed half a patch, so it judged the whole cohort unready and opened a round with almost
nobody. That round was late, the next one was already complete, and the two commits were back to back again.

The test now allows 1.25 patches, and unused tickets go to former members whatever their state.
`test_back_to_back_commits_keep_the_cohort` holds the first part.

## Adding clients to a stuck round

The first version added as many clients as the round lacked. With 20 of 33 phones cut off, that gave a
selection factor of 1.67, although 2 more phones would have reached `min_updates`. Additions now stay within
1.3x. Only after ten rounds' time without a way to reach `min_updates` does the leader exceed it, by the
missing number: otherwise a job whose cohort is gone for good would never continue.

An added client may already hold version r-1, one above the round's base. It lays the older revision of that
one block over its model for the round, so its installed version never decreases.

## Slow processors, slow links and coverage

On realistic.toml the median cohort member sets the period, so shorter tenures for slow phones shorten it.

| Change | Runs | `effective_ratio` | `slow_link_share` | `coverage` | Download per update |
|---|---|---|---|---|---|
| Equal tenures | 3 x 42 rounds | 1.108-1.123 | 0.183-0.229 | | |
| Shorter for few counted steps (with the deadline feedback) | 3 x 42 rounds | 1.087-1.097 | 0.163-0.205 | | |
| Shorter for a slow processor only | 3 seeds, whole job | 1.047-1.078 | 0.158-0.206 | 0.688-0.698 | 455 kB |
| Tenure starts at the first assignment; 1.5 tenures per phone | the same | 1.056-1.084 | 0.165-0.218 | 0.738-0.750 | 514 kB |
| 1.9 tenures per phone (chosen) | the same | 1.062-1.081 | 0.177-0.217 | 0.780-0.785 | 549 kB |

The first two rows ran alternately on an idle machine. Two guesses were wrong. Counting steps punished slow
links, which lose steps through no fault of their processor. And one tenure per *known* phone does not cover a
fleet, because phones leave early and most have yet to check in. A tenure also used to start at the invitation,
so a slow link spent part of it catching up. The value 1.9 was chosen on the three seeds that are reported.

## A longer tenure for slow links

The slow links' share is close to its goal of 0.17 on two seeds. Near-identical versions measured 0.164 to 0.177 on them, so a run can miss it.
`experiments/slow_link_tenure.patch` lengthens a tenure by a factor times the missing share of the median uplink. One run per cell, on 8 idle cores:

| Factor | `slow_link_share`, seeds 12, 1, 2 | `effective_ratio` |
|---|---|---|
| 0 (shipped) | 0.226, 0.177, 0.174 | 1.044, 1.074, 1.063 |
| 0.3 | 0.209, 0.163, 0.179 | 1.059, 1.084, 1.058 |
| 0.6 | 0.211, 0.178, 0.170 | 1.063, 1.071, 1.073 |

The expected gain at 0.3 was 8%, and none is visible. Tenures here probably end with the charging window, or slow links never
finish catching up; neither was checked. The patch is not shipped.

## A ratio below 1

Equal fleets measure 0.94 to 1.00, which looked like a fault of the emulation. It is not: of the full rounds in
a run with T = 3 s, the shortest took 3.0001 s. A newcomer is idle, so it starts round r+2 as soon as version r
exists, about half a round before the member that it replaces could have. Each complete turnover of the cohort
thus gains about 0.5 T. More phones work at once for that moment; no phone trains faster.
