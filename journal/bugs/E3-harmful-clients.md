# E3: five harmful clients of 99 ruin a private job (mitigated)

**Found by** `benchmarks/privacy/harmful_updates.py`, after the blinding began to follow the noise. At epsilon 8, five sign-flipped clients raised the final loss from 0.028 to 0.42 in 0.3.0. On fae4206 they raised it to 1.3, because
the job's noise multiplier had grown from 3.74 to 4.79. The [verdict's fix](E2-range-verdict.md) had also widened the limit below a multiplier of 1.7, and let a client search for a commitment.

**Cause.** The key holders see the range check's sums, so a client blinds them with `f` = 3 x `noise_multiplier` deviations. A harmful client adds no blinding and spends the allowance on its values.

**Fix.** For equal information, fewer sums need less blinding. But with `k` sums, words at half the ring pass once in 2^k tries. So the 32 sums stay, and their blinding is correlated:

- The totals of eight groups of four get 0.55 times the blinding and a tight limit. The differences within a group get twice the blinding and a loose limit. Every sample is in a total, and the key holders [learn the same](H-range-check-auc.md).
- A group's sums share one candidate, which halves an honest client's worst total.
- A credential has one refusal a round under a guarantee, instead of three. An honest client has verified its sums, and is never refused.

The benchmark's loss is now 0.16. In 5ec8c67f, `python -m journal.experiments.grouped_range_check` calculates the mean RMS that the best strategy gets counted in a round, in clipping levels.
In parentheses the client offers larger and larger updates to three aggregators.

| Noise multiplier | 0.5 | 0.65 | 1 | 1.66 | 3.74 | 7.9 |
|---|---|---|---|---|---|---|
| 0.3.0 | 2.9 (3.2) | 3.6 (3.9) | 5.1 (5.6) | 8.3 (8.9) | 18 (20) | 39 (42) |
| fae4206 | 4.1 | 4.6 | 5.9 | 8.3 | 18 | 39 |
| Now | 2.6 (3.4) | 3.0 (3.8) | 3.7 (4.7) | 5.1 (6.4) | 9.4 (12) | 18 (23) |
| Now, with the best of 2^16 commitments | 3.2 (4.1) | 3.6 (4.6) | 4.5 (5.7) | 6.2 (7.8) | 12 (15) | 22 (28) |
| Now, with the best of 2^40 | 3.8 (4.8) | 4.2 (5.3) | 5.2 (6.7) | 7.2 (9.1) | 13 (17) | 26 (33) |

Epsilon 8 needs a multiplier of at least 0.65. Up to 1, a client that searches can still exceed 0.3.0's figure, but stays below the 9 levels that did no harm in that release's benchmark. Each commitment costs it 700,000 additions, within the round.
The limit cannot follow the blinding down there, because an honest client's worst of 32 candidates has 2.3 deviations, and fewer candidates make the search more effective.

**Why no limit on blinded sums can do much better.** Let the key holders see `k` sums, with any blinding that the client draws, and limit their RMS. To show them no more than now, the blinding's Fisher information
must have a trace of at most `32 / f^2`. A constant verdict needs the blinding inside the accepted ball. Within a radius `R` the least trace is `(2 j / R)^2`, the ball's first Dirichlet eigenvalue times 4, where `j` is the first zero of the Bessel function
of order `k / 2 - 1`. So the limit is at least `2 j f / sqrt(32 k)`:

| Sums | 1 | 2 | 4 | 8 | 32 |
|---|---|---|---|---|---|
| Lowest limit, over `f` | 0.56 | 0.60 | 0.68 | 0.80 | 1.25 |
| RMS that passes half of the time, over `f` | 0.82 | 0.72 | 0.74 | 0.83 | 1.26 |

An update of 2.1 times the multiplier therefore passes every such check half of the time: 17 clipping levels at the default 7.9, where the shipped limit is 26. Five such clients then weigh 42 of the 94 others, however well those agree.
At the benchmark's multiplier it is 10 levels, and five clients at 10.7 already raise the loss to 0.085. The bound ignores the candidates and the words at half the ring, which only add to it.

This is no proof for checks that hide the sums from the key holders. A secret-shared range proof, such as Prio3, needs no blinding and would remove the cause. It needs a reviewed library for Python and JavaScript, and was not attempted.

| Not shipped | Why |
|---|---|
| A limit on the mean score of a credential's rounds | It does nothing against a credential that takes few, and the client must keep its scores across the loss of its directory |
| Four groups | By calculation they gain about 15%. A search then finds commitments that admit words at half the ring |
| A lower limit, at which more blindings are drawn again | The commitment that passes would reveal more about the update |
| Blinding that the aggregator adds, or that follows from the commitment | The first is the offset that the key holders must refuse, and the second is searched away |
| Signs that all clients share and the key holders do not know | One client can tell them |

**A wrong guess.** The first runs assumed a multiplier of 1.66, which is another job's, and made few sums look useless.

**Tests.** `update_at_the_limit_of_release_0_3_0_is_mostly_refused` in `tests/aggregation/test_candidates.py` has 55% and 62% accepted on fae4206, and `credential_has_one_try_at_the_range_check` in `tests/key_holder/test_verdicts.py` fails there.
`range_check_refuses_an_update_of_which_five_in_99_ruin_a_job` in `tests/aggregation/test_masked.py` is still expected to fail at epsilon 8.

**Original scripts.** Those of the verdict, the second query and the three envelopes pass. In `n8_one_client_pauses_job` the forger's own encoder now refuses its words, so the job, which needs all 100 updates, waits, and the script times out.
A copy passes in which the forger skips that check, and a round needs 100 of 101 updates. Two of its nine forged updates were refused.

**Cost.** New descriptors have `guarantee.sum_group_size`. A job without it keeps its blinding and limit. An update's size and its encoding's work are the same. The smallest ring is 1.5 times as wide, which affects blocks of under about
10,000 trained values: the benchmark's clipping level fell from 8.6 to 6.4 levels. Eight sums are less sharp than 32: an update of twice the old limit passes once in 1,000 rounds, instead of once in 100,000.
