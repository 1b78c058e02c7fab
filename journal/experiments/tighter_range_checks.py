"""Range checks that tell the key holders as little as the shipped one, against five sign-flipped clients.

python -m journal.experiments.tighter_range_checks

Each check is modelled on Gaussian sums, in units of an honest sum's deviation. Training, encoding, noise and
release are those of benchmarks/privacy/harmful_updates.py. See journal/bugs/E3-harmful-clients.md.
"""

import itertools
import math

import numpy as np

from benchmarks.privacy import harmful_updates as benchmark
from fedlap.aggregation import masked_format

# Three times the noise multiplier of the benchmark's job.
BLINDING_FACTOR = 3 * 3.7425
SHIPPED_LIMIT = math.sqrt(2.88 * (BLINDING_FACTOR**2 + 1))
# The benchmark's budget pays for this many rounds of one credential.
CREDENTIAL_ROUND_COUNT = 9
HARMFUL_COUNT = 5
RMS_VALUES = (9, 11, 13, 15, 18)


def compute_score_limit(sum_count, round_count):
    """Return the mean square that an honest client's worst selections exceed in 0.2% of its attempts."""
    generator, shape = np.random.default_rng(0), (20_000, sum_count * round_count)
    blinding = generator.normal(0, BLINDING_FACTOR * math.sqrt(sum_count / 32), shape)
    largest = generator.choice(generator.standard_normal((20_000, 32)).max(axis=1), shape)
    return np.quantile(np.mean((np.abs(blinding) + largest) ** 2, axis=1), 0.998)


def run_job(limits, sum_count, commitment_count, rms, seed):
    """`limits[n]` bounds the mean of a credential's last n + 1 scores. A harmful client tries three times.

    It sends the one of `commitment_count` commitments whose candidates have the smallest mean square.
    """
    table_size = masked_format.CANDIDATE_COUNT * sum_count
    mean_square = np.random.default_rng(seed).chisquare(table_size, commitment_count).min() / table_size
    variance_factor = mean_square if commitment_count > 1 else 1.0
    client_indices, histories = itertools.cycle(range(benchmark.CLIENT_COUNT)), {}

    def is_accepted(parties, number, payload, generator):
        if (index := next(client_indices)) >= HARMFUL_COUNT:
            return True
        scores = histories.setdefault((index, number // len(limits)), [])
        for _ in range(3):
            score = variance_factor * np.mean(generator.normal(0, rms, sum_count) ** 2)
            if np.mean([*scores, score]) <= limits[len(scores)]:
                scores.append(score)
                return True
        return False

    benchmark.is_accepted = is_accepted
    return benchmark.run_job("epsilon 8", "sign-flipped", HARMFUL_COUNT, rms / SHIPPED_LIMIT, seed)[0]


def main():
    # The modelled checks need no tags.
    masked_format.COMMITMENT_LENGTH = 0
    cases = itertools.product((32, 8, 4), (1, CREDENTIAL_ROUND_COUNT), (1, 2**16))
    for sum_count, round_count, commitment_count in cases:
        limits = [compute_score_limit(sum_count, count + 1) for count in range(round_count)]
        losses = [
            np.mean([run_job(limits, sum_count, commitment_count, rms, seed) for seed in benchmark.SEEDS])
            for rms in RMS_VALUES
        ]
        print(
            f"{sum_count} sums, {round_count} rounds, {commitment_count} commitments,",
            f"RMS limit {math.sqrt(limits[-1]):.1f}:",
            *(f"{rms}: {loss:.3f}" for rms, loss in zip(RMS_VALUES, losses, strict=True)),
            flush=True,
        )


if __name__ == "__main__":
    main()
