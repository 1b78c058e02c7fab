# A link probe still rotated the leaders of equally congested coordinators

**Found by** `leader_and_aggregators_stay_once_congested_links_have_replaced_a_few_leaders`, which 4140131 removed as flaky. A model that reran its schedule on 5249fee
saw 8 of 8 runs fail, with seven seeds: the leader resigned because "its links to all key holders were down or slow, unlike those of" a follower.

**Cause.** An idle follower passes a probe that the leader fails because of its own traffic. The repeated probe's timeout grew only with this node's own recent resignations.
The rule that a congested leader waits 64 s applied to one link resignation of three. Masked simulations draw from OpenSSL's generator, so the outcome varied within one seed.

**Fix.** `Leadership.extend_link_timeout` applies that rule to all of them.

**Test.** That test, restored unchanged in `tests/deterministic/test_slowness.py`. Its schedule passed 12 of 12 runs, with the same seeds.

**Cost.** While heartbeats are still late after a slow leader's replacement, a leader whose packets to all aggregators or key holders are dropped hands over after 64 s.
