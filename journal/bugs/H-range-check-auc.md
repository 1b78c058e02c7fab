# H: the key holders' AUC of 0.544 was sampling error

**Found by** a model reviewer of [planted-secret.md](../planted-secret.md). One run of `benchmarks.privacy.planted_secret` gave the key holders an AUC of 0.544 ± 0.011, where 0.516 was predicted.

**Cause.** The row has only 576 draws. A rank that is nearly uniform has a deviation of 0.29, so their mean has 0.012. One of the four such figures in that table is as far off about once in 12 runs.

**Measured.** In 5ec8c67f, `python -m journal.experiments.range_check_leak DIALOGUES.json.gz --max-rounds 3` makes 6,144 draws through the shipped encoder and range check, with SmolLM2-135M's updates, for 2,000 clients a round.
Its three rounds stand for a tenure's 66, with the code's part of each update scaled up to give the same separation. It ran with the [grouped blinding](E3-harmful-clients.md), and weighs the sums by its inverse covariance.

| | AUC |
|---|---|
| Measured | 0.516 ± 0.004 |
| Predicted from the same updates, with Gaussian sums | 0.515 |
| Ten parts of 576 draws | 0.501 to 0.532 |

0.544 is seven standard errors above that, and there is no sign of a leak beyond the blinded sums. The full 66 rounds were not run again.

**Test.** `range_sums_have_blinding_that_follows_the_noise_and_that_the_mask_seed_does_not_give` in `tests/key_holder/test_randomness.py` checks the blinding's strength.

**Cost.** None, since the product is unchanged.
