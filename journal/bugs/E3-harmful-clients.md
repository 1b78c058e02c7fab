# E3: five harmful clients of 99 ruin a private job (open)

**Found by** `benchmarks/privacy/harmful_updates.py`, after the blinding began to follow the noise. At epsilon 8, five sign-flipped clients raise the final loss from 0.028 to 0.42.

**Cause.** The key holders see the range check's sums, so a client blinds them with 3 x `noise_multiplier` deviations. A harmful client adds no blinding and spends the allowance on its values.
In the benchmark (multiplier 3.74) the limit is 19 clipping levels, and five clients do no harm up to 9.

**Attempts.** `python -m journal.experiments.tighter_range_checks` models checks that show the key holders no more than the shipped one: fewer sums with less blinding, and a limit on the mean score
of a credential's 9 rounds. Each limit is the lowest that an honest client's worst [candidates](E2-range-verdict.md) exceed in 0.2% of its attempts. A harmful client tries three times a round. Cells are the
final loss over three seeds, at the worst of five sizes from 9 to 18.

| Sums | Rounds in the score | RMS limit | Loss | If it picks the best of 65,536 commitments | Limit at a multiplier of 7.5 |
|---|---|---|---|---|---|
| 32 | 1 | 17.0 | 0.40 | 0.73 | 32 |
| 32 | 9 | 14.3 | 0.25 | 0.40 | 27 |
| 8 | 1 | 11.5 | 0.051 | 0.17 | 21 |
| 8 | 9 | 8.8 | 0.028 | 0.073 | 16 |
| 4 | 1 | 10.1 | 0.034 | 0.17 | 18 |
| 4 | 9 | 7.1 | 0.027 | 0.069 | 12 |

None is shipped:

- Few sums help only until the client searches for a commitment, which takes a few minutes of one core for 65,536. That search is the price of the verdict's fix, and it also
  strengthens the attack on today's 32 sums.
- With k sums, an update with every word at half the ring passes once in 2^k tries, and one such update spoils a round. So few sums need a second, loose set with a wider ring.
- A score over rounds does nothing against a credential that takes few, and the client must keep its scores across the loss of its directory, or its verdicts leak again.
- Every limit still grows with the noise multiplier.

Rejected without a run: blinding that the aggregator adds is the offset that the key holders must now refuse. Blinding that follows from the commitment is searched away with it.
Signs that all clients share and the key holders do not know fail when one client tells them.

**What could work.** Eight tight sums with many more candidates, beside the loose set, should approach the third row, as a mitigation. A fix hides the sums from the key holders, with a secret-shared proof
that they are in range, such as Prio3, from a reviewed library for Python and JavaScript. It needs no blinding.

**A wrong guess.** The first runs assumed a multiplier of 1.66, which is another job's, and made few sums look useless.

**Test.** `test_range_check_refuses_an_update_of_which_five_in_99_ruin_a_job` in `tests/aggregation/test_masked.py` is expected to fail at epsilon 8, and passes without noise.

**Cost.** None, since nothing is shipped.
