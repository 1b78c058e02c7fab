# A model tester's runs of sites, the small client, the CDN and rehearsals

The tester had written none of the product. It followed the documents, on real processes and three cores.

## Sites

`fedlap simulate` ran five coordinators at three sites, 100 ms and 200 Mbit/s apart, with 30 of 300 clients, T = 8 s and 44 rounds. Each fault hit the leader's site. This is one run, without a violation.

| Fault | Longest delay, in periods of 7.3 s | Where the time went |
|---|---|---|
| Paused for 40 s | 1.35 | A new leader after 2.3 s. Clients sent their updates again from 3 s to 8.5 s |
| Stalled disks for 40 s | 0.99 | |
| Links of 0.3 Mbit/s for 40 s | 1.84 | A new coordinator after 6.1 s, a new key holder after 11.5 s, an eviction after 14.7 s |
| Killed for good, with one coordinator | 1.70 | Both elections ran at once, within 2 s. The slowest resends took until 12 s |
| Then a rolling restart of the survivors | 0.23 | |
| Then the leader's crash | 0.43 | |

**Timeouts add up only for a slow site, and that is open.** In the deterministic simulation with three coordinators, a round of 16 s takes 43 s. The election takes 2 s.
The new leader then connects to the slow site's aggregators, whose small exchanges still pass. Its first seal waits 12 s until one is lost, and its second 10 s for the other.
The probe that evicts both starts only when a seal has failed or is slow, and takes 10 s itself. A verdict on a whole site, shared by the roles, is the untried fix.
`test_the_loss_of_the_leader_s_site_costs_less_than_a_round` is expected to fail for this fault.

## The small client and the CDN

`pip install ".[device]" ./engine` took 96 s in a new environment. Three such clients trained SmolLM2-135M as Q4_K_M, with nginx and `deploy/cdn.conf` as the CDN. One read the file in place, and one had chats with a BOM and CRLF.

| Run | Result |
|---|---|
| 24 rounds at epsilon 8, with kills every 8 to 37 s | Finished. The small client's `apply` gave the bytes of the GGUF export, and refused a damaged base |
| 40 rounds without noise, with 45 kills, most 2 to 9 s after a start | Finished, and an evaluation on the clients measured a gain of 0.43 ±0.27 nats. No client exited by itself |
| Meanwhile: corrupt cache files, a damaged seed file, a rotated key, a stopped nginx | Each cost only a download. nginx answered 100 of 151 successful requests from its cache |

A client whose seed file is damaged repeats its warning at every start.

## Rehearsals

Two short rehearsals on a Q4_0 file lowered the loss, and seven invalid inputs each got a message that named the cause. A job with `periods` was refused, which another change fixed in the same hour.
