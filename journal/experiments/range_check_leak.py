"""The key holders' row of benchmarks/privacy/planted_secret.py, with more trials, beside its prediction.

python -m journal.experiments.range_check_leak DIALOGUES.json.gz --max-rounds 3

Squared separations add up over rounds. So each round that runs stands for an equal part of a tenure, and
multiplies the code's part of each update by the square root of that part's length.
See journal/bugs/H-range-check-auc.md.
"""

import math
import sys

import numpy as np

from benchmarks.privacy import planted_secret as benchmark
from benchmarks.privacy.parties import Parties, run_range_check
from benchmarks.privacy.planted_secret import CANDIDATE_COUNT, TARGET_COUNT
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    FIRST_VALUE_WORD,
    SAMPLE_COUNT,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_check import draw_samples
from fedlap.codec.sampling import SKIP_BIT
from fedlap.codec.stripes import get_block_values

DRAW_COUNT, PREDICTED_DRAW_COUNT = 64, 2000


class KeyHolderObserver:
    def __init__(self, job, generator):
        self._job, self._generator = job, generator
        round_count = int(sys.argv[sys.argv.index("--max-rounds") + 1])
        self._gain = math.sqrt(len(list(benchmark.iterate_affordable_rounds(job))) / round_count)
        self._precision = np.linalg.inv(benchmark.compute_blinding_covariance(job.masking))
        self._scores = np.zeros((CANDIDATE_COUNT, DRAW_COUNT, CANDIDATE_COUNT))
        self._means, self._covariance = np.zeros((2, CANDIDATE_COUNT, CANDIDATE_COUNT))

    def record_round(self, number, background, targets, candidates):
        job, block = self._job, self._job.get_block(number)
        trained, masking = get_block_values(job, block), job.masking

        def convert_to_levels(updates):
            levels = np.array([trained.arrange_for_upload(update, job.stripe_count) for update in updates])
            levels *= masking.clip_level / np.sqrt(np.mean(levels**2, axis=1, keepdims=True))
            return levels.clip(-masking.max_level, masking.max_level)

        filters = sum(
            convert_to_levels(benchmark.compute_updates(job, block, item + candidates)) for item in background
        )
        filters -= filters.mean(0)
        updates = benchmark.compute_updates(job, block, np.resize(targets, candidates.shape) + candidates)
        updates = updates.reshape(-1, TARGET_COUNT, updates.shape[1])
        # The deviations from the mean of a target's few trials lack that mean's share of the variance.
        gain, means = self._gain * len(updates) / (len(updates) - 1), updates.mean(0)
        updates = (means + gain * (updates - means)).reshape(CANDIDATE_COUNT, -1)

        weight = self._precision.diagonal().mean() * SAMPLE_COUNT * (31 / 32) / filters.shape[1]
        self._means += weight * convert_to_levels(updates) @ filters.T
        self._covariance += weight * np.float64(filters) @ filters.T
        columns = np.ascontiguousarray(filters.T)
        for trial, draw in np.ndindex(CANDIDATE_COUNT, DRAW_COUNT):
            payload = Parties(job).encode_update(number, updates[trial], self._generator)
            query, mask_sample = run_range_check(payload, self._generator)
            sums = self._precision @ mask_sample.unmask_query(query)[0]
            draws, indices = draw_samples(MaskedHeader.parse(payload), query.seed, 0, SAMPLE_COUNT)
            terms = np.where(draws & 128, 1, -1) * sums[draws % BLINDING_WORD_COUNT] * (draws & SKIP_BIT == 0)
            self._scores[trial, draw] += np.float32(terms) @ columns[indices - FIRST_VALUE_WORD]

    def print_results(self):
        shape = (CANDIDATE_COUNT, PREDICTED_DRAW_COUNT)
        noise = self._generator.multivariate_normal(
            np.zeros(CANDIDATE_COUNT), self._covariance, shape, check_valid="ignore"
        )
        for name, scores in {"Measured": self._scores, "Predicted": self._means[:, None] + noise}.items():
            scores = scores / np.sqrt(self._covariance.diagonal())
            ranks = (scores >= scores.diagonal(0, 0, 2).T[..., None]).sum(2)
            areas = 1 - (ranks - 1) / (CANDIDATE_COUNT - 1)
            print(f"{name}: AUC {areas.mean():.4f} +- {areas.std() / math.sqrt(areas.size):.4f}")
            if name == "Measured":
                parts = areas[:, : DRAW_COUNT // 6 * 6].reshape(CANDIDATE_COUNT, -1, 6).mean(axis=(0, 2))
                print("Parts of the benchmark's size:", *np.sort(parts).round(3))


if __name__ == "__main__":
    benchmark.Observer = KeyHolderObserver
    benchmark.main()
