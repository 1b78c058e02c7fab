# Filling a lossy link

## Problem

At a round trip of 80 ms with 1% loss, CUBIC gets about 1.7 Mbit/s of a 10 Mbit/s link. A 12.5 MB update then takes
longer than the 40 s round of `lossy_links.toml`. A client cannot know its link's rate, and a seeded client's
first large transfer is already an upload with a deadline, so it must adapt within that transfer.

## Measurements

`experiments/parallel_ranges.sh` runs the client's own transfer code over a `tbf` link behind `wirefilter`, without
TLS: three pairs of a 12.5 MB upload and a 2.5 MB download per client. The machine had a load of 30 to 100 on 32 cores.

| Connections | First upload, s | Later uploads, s | Downloads, s |
|---|---|---|---|
| 1 | 55.5 | 64.0-64.6 | 8.7-12.9 |
| 4 | 14.2 | 15.2-16.9 | 3.4-3.9 |
| 8 | 11.1 | 10.8-11.1 | 2.4-3.3 |
| Probe 4, then 8, each kept at a gain of 1.3 (2 clients) | 12.8-13.8 | 15.0-16.0 | 2.6-3.6 |
| Probe 8, with the bug below (8 clients) | 26.7-34.6 | 10.8-11.5 | 2.4-12.5 |
| **Probe 8** (6 clients) | 13.3-19.2 | 10.8-11.5 | 2.4-3.4 |
| No loss, 1 | 10.9 | 10.7 | 2.3-3.7 |
| No loss, **probe 8** (2 clients) | 11.4-11.9 | 10.6-10.7 | 2.4-3.8 |

- Going through 4 stopped at 4 both times: 8 is only about 1.35 times as fast, which is within the noise of a sample.
- The first uploads of 30 s looked like a failed probe after a lucky start. So I made a second sample confirm a
  failed probe, and dropped the first part as slow start. That changed nothing. The cause was that the last 4 MB
  counted as too short to probe, and went over one connection during the probe. The confirmation stays, because a
  wrong verdict would send the whole rest in one request; no run has shown that it is needed.
- Without loss, one of the two clients kept 8 connections, as did 4 of 6 with earlier variants. A part pays a round
  trip, and CUBIC leaves slow start early, so one connection looks slower than it is. The client loses nothing, but the
  aggregator gets 8 connections and a request per 512 KiB. The opposite error costs a factor of five.
- A patch is too short for a probe, so downloads also use the count that uploads have proven.

## The whole scenario

`experiments/lossy_links.sh` runs `lossy_links.toml`, masked, on one machine. With 12 clients a round an update has
8 bits per parameter, or 26 MB. There was one run of each, and their loads differ, so the change's own gain is unknown.

| Run | Machine's load | Median round (goal 42 s) | `counted_work` (0.97) | Upload bits (3.0) |
|---|---|---|---|---|
| The first rate includes the parts before the probe | 70-125 | 56.8 s | 0.929 | 6.3 |
| It leaves them out | 40-50 | 37.2 s | 0.973 | 8.0 |

In the first run, commits took up to 36 s, and the first rate was 6.5 Mbit/s against 8 afterwards; round 2 stopped at 18 of 20
steps. In the second, uploads ran at 8-9 Mbit/s. Its rounds are shorter than the 40 s of training, so many clients
lose a step to the deadline: the remaining loss of work comes from the plan, not from the link.

## Not built

| Option | Why not |
|---|---|
| Always 8 | Eight handshakes and 100 requests for every full-size update, also on good links |
| 8 equal slices | The aggregator could hash and fold only the first slice as it arrives, and a download would need a sink that writes at offsets |
| Loss and round trip from `TCP_INFO` | Linux only, and only for the sender |

## A server that has turned slow

The stall timeout sees only a transfer without progress. A transfer now also fails when, for half a stall timeout, it
runs below a quarter of the client's usual rate and a restart elsewhere would end sooner. The client cannot tell a slow
server from a slow link, so each transfer moves for this reason at most once. It needs a measured rate: half of the
download rate would move the first upload on every asymmetric link. Its gain was not measured by itself.

## Probes on clean links

The profile of an aggregator "varied threefold between runs" in its interpreter time. Counting requests showed why: 120 dense updates came in 349 to
7,507 requests, and a request with its handshakes and out-of-order writes cost about 3 ms. The runs differed in whether the uploads were just long
enough to be probed. No link in them had loss.

| Cause | Change | Upload requests; aggregator's CPU ms per update |
|---|---|---|
| | None | 7,507; 339 |
| A part of 512 KiB takes 0.1 to 0.4 s, so the wait for each reply made one connection look slow, and clients kept eight | Parts double up to 2 s or 2 MiB | 3,072; 267, with the fold from the receive buffer |
| A transfer that was too short to be split still counted as a sample, which started a probe in the next one | Only a long transfer starts a probe | |
| Even one correct probe costs about 45 requests and 7 handshakes | A sender without retransmissions probes only a transfer of about a whole round | 374; 130 |

I expected the first change to be enough, but a client keeps its verdict only until it leaves the cohort. `TCP_INFO` was rejected above as the only signal.
As a reason to skip a probe it needs no fallback: a client that lacks it behaves as before. The longer limit stays because a proxy hides the loss behind it.
Rejected: a limit of half a round for every client, which would cost a lossy link steps when its background task is short.
