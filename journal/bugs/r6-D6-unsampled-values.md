# D6: a few huge values passed the range check of a private job (K13, partly open)

**Found by** a model's [rehearsals of harmful clients](../harmful-clients.md), and shown by `test_range_check_refuses_a_private_update_with_a_few_huge_values`. It has no script.

**Cause.** The check sampled 21,845 words, so a client could set one word in 21,845 to any value.

**Fix.** A private job that trains more values of a block than that has format 6. Each word joins one of 21,845 buckets with a random sign, and the 32 candidates
sum every bucket. Each party thus makes one pass over the words, where summing them directly needs 32 at the client. The commitment fixes the buckets, so the verdict stays independent of an honest update.

- A sum's deviation grows with the root of the values' count. So do the blinding and the limits, which keeps the limit on the RMS and the key holders' information.
- The statistics join the buckets repeatedly, so a forger's allowance does not grow.
- No bucket is skipped. In format 5, skips keep a client from searching for a commitment that pairs words of half the ring within a sum. Here each candidate chooses the sum within the group instead.

**Compatibility.** Running jobs keep format 5 and the sampled check. So do smaller jobs, whose samples cover their words, evaluations, which use no values, and jobs without noise, whose clamp bounds an unsampled word.
The Python client of 0.5.0 raises on a descriptor of format 6, so a check-in now states `max_job_format`, and a client without it is not invited to such a job. `range_check = "sampled"` serves a fleet that cannot be upgraded.
A new descriptor field was rejected: old clients would ignore it, and pay for updates that are refused.

**Tests.** The test above, `tests/aggregation/test_range_buckets.py`, `tests/aggregator/test_job_formats.py` and `tests/javascript/test_range_buckets.py`.

**Cost.** Milliseconds per update, sampled and then with buckets. Each is the best of seven calls on one core of a busy AMD EPYC.

| Values, ring | Client's encoding | Aggregator's check | Key holder's check |
|---|---|---|---|
| 109,376, 20 bits | 6.0, 5.3 | 0.7, 0.9 | 0.9, 0.8 |
| 3,124,992, 24 bits | 58, 54 | 2.4, 11 | 0.7, 9.5 |

The clients' difference is within the machine's noise. By calculation, 11,000 of the larger updates in a round of 160 s need 0.6 more cores at the key holders' leader, which now opens such envelopes on threads, and as much over all aggregators.
No scenario was run again. Updates keep their size: the ring and the levels were the same in 180 plans, because the noise already needs that ring.

**What remains.** These figures are calculated, and no rehearsal was repeated. `benchmarks.privacy.planted_secret` still measures the sampled check.

- The check limits the L2 norm, which a client can still concentrate. In the rehearsed job, `n` colluding clients can move about `n^2` sums to the clamp, where the sampled check allowed `52 n`.
  So the fix helps against fewer than about 50 of its 6,500 clients, and [1% still ruin a job](../harmful-clients.md#why-no-blinded-check-meets-the-goal). A rehearsal's `"sparse"` update is now that attack.
- A search over headers can cancel huge words in one bucket, as the next section shows. Their number does not grow with the block.

## The error rate

**Found by** a model that investigated [an intermittent test](../changed-tests/intermittent-fleet.md): 0.6% of updates with four huge values passed. The manual said that the check "covers every value", and that a search raises its limit by at most two fifths.

**Cause.** A bucket enters one of 32 sums, in one of 8 groups, with one of two signs. Another huge word, or a blinding word, cancels it there. Let `T` be the limit on the L2 norm of the groups' totals, which is the limit on the update's norm, and `R`, at most `2.75 T`, that of the sums.
With the other buckets fixed, a bucket above `sqrt(2) T` passes in at most one group, and one above `sqrt(2) R` in at most one sum. So at most 1/8 and 1/32 of the tries pass. The second bound is reached at half the ring, where the sign has no effect.

In 5ec8c67f, `python -m journal.experiments.sparse_range_check` measures 2,048 commitments for each update, in a job of 6,500 clients at epsilon 2. A tighter ring gave the 0.5% of the four values, whose norm was 2.3 `T`.

| Update | Calculated | Measured | With the best commitment |
|---|---|---|---|
| 4,096 equal values, norm `2 T` | 1.9% | 1.9% | 6% |
| One value of `2 T`, and blinding that cancels it in one group | 1/16 | 6.9% | 79% |
| Two values, norm `2 T` | 1/16 | 6.2% | 76% |
| 3, 4, 5, 8 or 16 values, norm `2 T` | | At most 4.4% | 49% |
| One value at half the ring, and blinding that cancels it in one sum | 1/32 | 3.4% | 44% |
| Two values at half the ring | 1/32 | 3.1% | 55% |
| Format 5, 21,568 values, one at half the ring that lies in two strata | About `(1/2 + 1/64)^2` | 26.7% | 67% |

The last row applies to updates of slightly fewer than 21,845 values, also in format 6 and in release 0.5.0. The rows other than the 1/32 are the worst that were tried, and no proof.

**The worst case is 1.** The client knows the buckets and the candidates before it uploads. Two words share a bucket under one header in 19,700, and at half the ring they then cancel in every candidate. Four words need about 2^27 headers.
`norm_factor` gives 65,537 headers without another pass over the words. In the test the 23,596th took under 2 s, and 40 of 40 checks accepted a norm of `33 T`.

**Harm.** By calculation, each such word moves one sum to the clamp, which in that job is `3.8 T` with 3,124,992 values. A searching client thus moves two to four sums a round, where the sampled check allowed about 52 without a search. No rehearsal measured it.

**Attempts.** No product code changed.

| Change | Result |
|---|---|
| Each word joins two buckets, as in the experiment | Two values at half the ring pass in 0.3% of the tries instead of 3.1%, but in 19 to 28% with the best of 2,048 commitments. Summing the buckets of 3,124,992 words takes 8.9 ms instead of 3.7, at the aggregator and again at the key holders |
| Buckets from the aggregator's secret seed (not built) | The client cannot tag sums that it does not know, so the verdict would [depend on an honest update](E2-range-verdict.md) again |
| Buckets from the commitment alone, without the header's other fields (not built) | A try then costs the hash of one leaf. A client can change a salt word, so 20,000 tries still take seconds |
| Every word in many sums (not built) | To defeat 2^40 tries, a word needs at least three buckets, and each bucket most of the sums. That triples the pass over the words, and needs a new analysis of the blinding and the groups |

A range proof would remove the cause, as for [the dense attack](../harmful-clients.md#why-no-blinded-check-meets-the-goal), which needs no search.

**Tests.** `tests/aggregation/test_range_error_rate.py` measures the rates of 1/16, 1/32 and 27%. Its `test_two_huge_values_are_refused_after_a_search_over_headers` is expected to fail. They call the aggregator's and the key holders' code directly, and nothing ran on separate processes.
