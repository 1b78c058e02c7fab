# A link probe still rotated the leaders of equally congested coordinators

**Found by** `leader_and_aggregators_stay_once_congested_links_have_replaced_a_few_leaders`, which 4140131 removed as flaky. A model that reran its schedule on 5249fee
saw 8 of 8 runs fail, with seven seeds: the leader resigned because "its links to all key holders were down or slow, unlike those of" a follower.

**Cause.** An idle follower passes a probe that the leader fails because of its own traffic. The repeated probe's timeout grew only with this node's own recent resignations.
The rule that a congested leader waits 64 s applied to one link resignation of three. Masked simulations draw from OpenSSL's generator, so the outcome varied within one seed.

**Fix.** A congested leader's repeated probe gets 16 times the follower's duration, up to 64 s. A first fix always gave 64 s, which also kept a slow leader beside fast followers.

**Test.** That test, restored unchanged in `tests/deterministic/test_slowness.py`. Its schedule passes with the same seeds.

The doubled timeouts also [kept a congested leader](new-successive-congested-leaders.md) after several others were replaced.

**Cost.** While heartbeats are still late after a slow leader's replacement, a handover to a slow follower takes up to 64 s.
