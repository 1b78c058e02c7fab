"""Runs the quality benchmark with another quantum, a linearly changing server rate, or a denoised mean.

python -m journal.experiments.revisions.variants TRAIN EVAL RUN [--share S] [--rate-factors A B] [--shrink]

Run it at commit 364cd10: the benchmark has changed since.
"""

import argparse
import math
from pathlib import Path

import numpy as np

from benchmarks import quality
from fedlap.codec import grid


def shrink_matrix(matrix):
    """Apply the shrinkage of Gavish and Donoho for Frobenius loss. Most of the variance must be noise."""
    left, values, right = np.linalg.svd(matrix, full_matrices=False)
    ratio, unit = min(matrix.shape) / max(matrix.shape), matrix.std() * math.sqrt(max(matrix.shape))
    scaled = values / unit
    shrunk = np.sqrt(np.maximum((scaled**2 - ratio - 1) ** 2 - 4 * ratio, 0)) / scaled
    return (left * np.where(scaled > 1 + math.sqrt(ratio), shrunk * unit, 0)) @ right


def create_round_sum_type(rate_factors, is_shrunk):
    class VariantRoundSum(quality.RoundSum):
        def compute_mean(self):
            job, start = self._job, 0
            mean = super().compute_mean()
            for tensor in job.layout.blocks[job.get_block(self._round_number)].tensors:
                values = mean[start : start + math.prod(tensor.shape)].reshape(tensor.shape)
                if is_shrunk and values.ndim == 2:
                    values[:] = shrink_matrix(values)
                start += values.size
            return mean * np.float32(np.interp(self._round_number, (1, job.spec.rounds), rate_factors))

    return VariantRoundSum


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("train_path", type=Path)
    parser.add_argument("eval_path", type=Path)
    parser.add_argument("run")
    parser.add_argument("--share", type=float, help="The largest quantum per unit of a matrix's RMS")
    parser.add_argument("--rate-factors", type=float, nargs=2, default=(1.0, 1.0))
    parser.add_argument("--shrink", action="store_true")
    arguments = parser.parse_args()
    if arguments.share:
        grid._MAX_QUANTUM_PER_WEIGHT_RMS, grid._MAX_QUANTUM_PER_DISTANCE = arguments.share, math.inf
    quality.RoundSum = create_round_sum_type(arguments.rate_factors, arguments.shrink)
    print(vars(arguments), quality.run_experiment(arguments.train_path, arguments.eval_path, arguments.run))
