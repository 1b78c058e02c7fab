# C13: aggregators did not follow a leader with a new address

**Found** earlier, and documented as a caveat. An aggregator registers only at the addresses in its settings. A leader copies
registrations from its followers only while no aggregator answers, so it missed some. If no address was right, rounds halted.

**Fix.** The leader sends its address to each known aggregator that has not registered for 3 s. The aggregator uses it until it restarts, or [only the configured one answers](new-notice-of-a-former-machine.md).
A first attempt put the address into the exchange, but an exchange needs a registration.

Replicas do not learn addresses: an old machine that returned would then share a vote with its replacement.

**Test.** `aggregators_follow_a_leader_whose_address_their_settings_lack`. Without the fix, the status had `aggregator_unreachable` or `no_aggregator`.

**Cost.** One request every 2 s to an aggregator that is down and not drained, on the new path `/node/v1/address-notice`.
