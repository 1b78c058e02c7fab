# The target's runs

The plan was one run of each long scenario, on one commit. `shared_fleet` ran on 56a97a04. The real size needed two fixes, and ran on 0c33e24d.

## The questions for separate machines

| Scenario | Question | Why one machine cannot answer it | Machines |
|---|---|---|---|
| `million_real_scale`, all 20 rounds | Do 36 server cores in three sites carry 10,500 real-size updates a round, also with one site gone? | Its servers alone have more than 32 cores, and [eight rounds](million-real-scale.md) showed five faults that no smaller run had | 36 server cores, 96 for the phones, a collector |
| `main_job`, all 300 rounds | Does the brief's own fleet meet 1.05? | On one idle 32-core machine, 30 rounds used 20 cores on average, yet counted 0.90 to 0.91 of the work. A quarter of the fleet on 14 cores counted 0.96 from round 5 on. So either the machine limits the bursts, or the servers do | 28 server cores, 40 for the phones, a collector |
| `aggregator_slice` | Are dense uploads of 50 MB still hidden, on aggregators of two cores? | The question is what two cores carry with a real network device and a disk of their own | Some of the real size's machines, afterwards |
| The promise check | Does a power loss of all servers at once lose or change a version? | Killing a process keeps the page cache, so one machine does not test `fsync` | Some of the same machines, afterwards |

The machines have 22 GB of usable disk and a limit of 20,000 open files each. Six aggregators need 45 GB each, so the 24 aggregator cores are twelve machines of two cores,
as the manual's sizing rule says. That is the only change to the scenario.

## The real size: two attempts that were stopped

**The first, at 56a97a04,** had 48 cores for the phones, and was stopped in round 4. The fleet's hosts were 85 to 95% busy, with up to 36% of stolen time besides, and the 95th percentile of an update's encoding took 26 s instead of 12.
Rounds 2 and 3 counted 5,973 of 8,450 assignments each. That says nothing about the servers, so the fleet's cores were doubled.

It also showed a fault of the product. A prefetch announced no sizes, so a distant follower fetched each blob on one connection, at 22 MB/s. Beside a second job, a commit's sums and master are prefetched too.
With the sizes (5597bf34) the submission of the 6 GB model took **154 s instead of 313**. In the first, 55 s were the upload to the leader and about 18 s its checks.

**The second, at 5597bf34,** was stopped in round 5, for two reasons.

- **No phone could send data to another site.** Of the upload requests to a remote aggregator, 2,795 failed and 70 were answered, and each fleet host had about 7,000 half-open connections.
  The router delays a phone's packets by forwarding them to a TUN device, and Linux does not forward a packet that early demultiplexing has matched to a local socket. So only a connection's first packet arrived.
  The earlier fix had a test that only connected. It now exchanges a byte, and the router turns that matching off (0c33e24d). Runs in namespaces on one machine have no relay, and were not affected.
  This fault was in the [eight-round run](million-real-scale.md) too. It very probably explains that run's late third after the site's loss, which I had suspected of the spool.
- **The key holders' leader had 62% of its time stolen** by its host. It fell behind with the masks, and the `unmask` step took 4, 17, 45 and 32 s, against 0.8 to 3.6 s in the first attempt.
  That leader needs 0.8 cores at this size, and nothing moves the role from a machine that is slow but answers in time. The three server machines with over 40% of stolen time were replaced, once.
