"""What the range check admits from a harmful client, and what an honest client's own check reveals.

python -m journal.experiments.grouped_range_check

See journal/bugs/E3-harmful-clients.md and journal/bugs/E2-range-verdict.md.
"""

import math
from statistics import NormalDist

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.masking import range_check
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    CANDIDATE_COUNT,
    MEAN_SAMPLES_PER_SUM,
)
from tests.support.masking import MaskedJob

NOISE_MULTIPLIERS = (0.5, 0.65, 1.0, 1.66, 3.74, 7.9)
BASE_MASKING = MaskedJob(3000, privacy_epsilon=8).masking
SUM_DEVIATION = math.sqrt(MEAN_SAMPLES_PER_SUM) * BASE_MASKING.clip_level


def compute_admitted_rms(limit, sum_count, refusal_count, update_count, commitment_count):
    """Return the mean RMS, in clipping levels, that the best strategy gets counted in a round.

    The sums are Gaussian. The client may offer `update_count` accepted updates, of which the largest counts,
    and sends the one of `commitment_count` commitments whose candidates have the smallest mean square.
    """
    if commitment_count > 1:  # Wilson and Hilferty's quantile of chi-squared.
        variance = 2 / (9 * CANDIDATE_COUNT * sum_count)
        limit /= (1 - variance + NormalDist().inv_cdf(1 / commitment_count) * math.sqrt(variance)) ** 1.5
    sizes = np.linspace(0, 2.5, 251)
    scores = np.sqrt(np.random.default_rng(0).chisquare(sum_count, 10**5) / sum_count)
    chances = np.array([np.mean(size * scores <= 1) for size in sizes])[:, None]
    # Indexed by the remaining refusals, the remaining updates, and the size of the last accepted update.
    values = np.tile(sizes, (refusal_count + 1, update_count + 1, 1))
    for refusals, updates in np.ndindex(refusal_count, update_count):
        outcomes = chances * values[refusals + 1, updates, :, None]
        outcomes = outcomes + (1 - chances) * values[refusals, updates + 1]
        values[refusals + 1, updates + 1] = np.maximum(outcomes.max(axis=0), sizes)
    return limit * values[-1, -1, 0]


def measure_rejections(masking, generator, commitment_count=300, blinding_count=20_000):
    """Return the share of attempts that fail, and the chi-squared divergence of the commitments that pass."""
    normals = generator.standard_normal(blinding_count * BLINDING_WORD_COUNT)
    blindings = range_check.compute_blinding_deviation(masking) * range_check.correlate_blinding(
        masking, normals
    )
    totals = blindings.reshape(blinding_count, -1, 4).sum(axis=2) / 2
    limit, rates = range_check.compute_max_sum_rms(masking), []
    for _ in range(commitment_count):
        # The largest statistics words that the policy permits add 9% to the variance, and skipping takes 3%.
        sums = generator.normal(0, 1.03 * SUM_DEVIATION, (CANDIDATE_COUNT, totals.shape[1]))
        worst = np.maximum(totals + sums.max(axis=0), -totals - sums.min(axis=0))
        rates.append(np.mean(np.square(worst).mean(axis=1) > limit**2))
    return np.mean(rates), np.var(rates) / (1 - np.mean(rates)) ** 2


def main():
    for multiplier in NOISE_MULTIPLIERS:
        masking = replace(BASE_MASKING, noise_multiplier=multiplier)
        factor = max(1.5, 3 * multiplier)
        old_limit = math.sqrt(2.88 * (factor**2 + 1))
        limit = range_check.compute_max_sum_rms(masking) / SUM_DEVIATION
        checks = {
            "0.3.0": [(old_limit, 32, 3, count, 1) for count in (1, 3)],
            "ungrouped": [(max(old_limit, 1.25 * factor + 2.4), 32, 3, 1, count) for count in (1, 2**16)],
            "grouped": [(limit, 8, 1, count, tries) for tries in (1, 2**16, 2**40) for count in (1, 3)],
        }
        rate, divergence = measure_rejections(masking, np.random.default_rng(1))
        print(f"multiplier {multiplier}: limit {old_limit:.1f} in 0.3.0, and {limit:.1f} now")
        print(f"  attempts that fail {rate:.1e}, divergence over the cost {divergence * multiplier**2:.1e}")
        for name, cases in checks.items():
            print(f"  {name}:", *(f"{case[3:]} {compute_admitted_rms(*case):.1f};" for case in cases))


if __name__ == "__main__":
    main()
