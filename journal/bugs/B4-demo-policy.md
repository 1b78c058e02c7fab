# The demo policy left loopback

**Found by** a model tester of privacy: after `cluster init --allow-plain-updates` and `set-public-url`, and after `key-holder init 1` inside a
public cluster, profiles had no noise and sums of 2.

**Cause.** The guard compared the whole policy with the demo's, so any other option disabled it. `key-holder init` looked only at its own addresses.

**Fix.** The key holders' topology and grants record which of the two weak defaults nobody has stated, and no directory off loopback is written while
one remains. For an older directory on loopback, every demo value counts as unstated. `key-holder init` also checks the enclosing cluster.

**Elsewhere.** `add-key-holders --grant` had no guard. Stating only one of the two terms passed it, and an existing test relied on that.

**Test.** `tests/operations/test_demo_policy.py`, which also follows each printed remedy. All refusals but that of the unchanged policy are missing on
4d3e2e4. The original script passes.

**Cost.** `cluster.toml` and grants have one more optional key.
