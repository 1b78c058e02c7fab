# D6: a few huge values passed the range check of a private job (K13)

**Found by** a model's [rehearsals of harmful clients](../harmful-clients.md), and shown by `test_range_check_refuses_a_private_update_with_a_few_huge_values`. It has no script.

**Cause.** The check sampled 21,845 words, so a client could set one word in 21,845 to any value.

**Fix.** A private job that trains more values of a block than that has [format 6](../../docs/formats.md#candidate-sums). Each word joins one of 21,845 buckets with a random sign, and the 32 candidates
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
- A search over commitments can cancel huge words in one bucket: two words in 2^15 tries, and four in 2^29. That does not grow with the block.
