# C8: three envelopes excluded a client from a round

**Found by** a model tester of privacy. Clients that lost their directories three times in one open round got `repeated`, and the job stalled for good.

**Cause.** The limit on tries at the range check also counted accepted envelopes.

**Fix.** A credential has three refusals a round, or [one with noise](E3-harmful-clients.md). A second limit of 32 envelopes bounds the record. A harmful client gains no try, and with noise a further verdict
[reveals nothing](E2-range-verdict.md).

**Test.** `test_one_credential_has_three_tries_at_the_range_check` in `tests/key_holder/test_release.py` gets `repeated` for the fourth envelope on 4d3e2e4.
**Original script:** `three-envelopes-block-round` passes.

**Cost.** Each further envelope shows the key holders 32 more blinded sums, and without noise gives a dishonest aggregator another verdict. A client that loses its state 32 times in one round is still excluded from it.
