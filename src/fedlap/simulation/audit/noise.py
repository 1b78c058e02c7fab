"""P6: the noise of each version. It is the audit's sum of the masks, less the words that key holders served.

The audit knows no seed of the noise. The guarantee needs the noise of a block's passes to have the covariance
deviation^2 G^-1, where G[i, j] = noise_correlation^|i - j|, and all other noise to be independent.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedlap.simulation.audit.documents import JobDocument
from fedlap.simulation.audit.ledger import Violation

# In standard errors. Correct noise exceeds this in fewer than one of 1e9 tests.
_MAX_ERROR = 8.0
_ROUNDING_VARIANCE = 1 / 12
# Each segment is tested alone, so that a small part without noise is found.
_SEGMENT_SIZE = 4096
# Every round's leading values are compared with those of every earlier round.
_LEADING_COUNT = 1024
_CORRELATION_SAMPLE_COUNT = 2**16

Noise = NDArray[np.float32]


def find_wrong_deviation(noise: Noise, deviation: float) -> float | None:
    """Return the RMS of `noise` or of a segment, if a Gaussian of `deviation` cannot explain it."""
    for part in (noise, *np.array_split(noise, max(noise.size // _SEGMENT_SIZE, 1))):
        variance = float(np.mean(np.square(part), dtype=np.float64))
        if deviation == 0 or variance == 0:
            is_wrong = variance != deviation
        else:
            error = math.log(variance / (deviation**2 + _ROUNDING_VARIANCE)) / math.sqrt(2 / part.size)
            is_wrong = abs(error) > _MAX_ERROR
        if is_wrong:
            return math.sqrt(variance)
    return None


def _normalise_noise(noise: Noise) -> Noise:
    return np.asarray(noise / max(float(np.linalg.norm(noise)), 1.0), np.float32)


class NoiseChecker:
    """Takes the rounds in order."""

    def __init__(self, job: JobDocument) -> None:
        self._job = job
        self._previous_passes: dict[int, tuple[int, Noise]] = {}
        self._leading_values = np.zeros((job.spec.rounds + 1, _LEADING_COUNT), np.float32)

    def check_round(self, number: int, noise: Noise, deviation: float) -> Iterator[Violation]:
        """`deviation` is that of uncorrelated noise."""
        subject, block = f"the noise of round {number}", self._job.schedule[number - 1]
        variance, expected_correlation = self._compute_moments(number)
        if (rms := find_wrong_deviation(noise, expected := deviation * math.sqrt(variance))) is not None:
            yield Violation("P6", f"{subject} has the deviation {rms:.4g}, expected {expected:.4g}")
            return
        if deviation == 0:
            return
        sample, leading = _normalise_noise(noise[:_CORRELATION_SAMPLE_COUNT]), noise[:_LEADING_COUNT]
        self._leading_values[number, : leading.size] = _normalise_noise(leading)
        correlations = self._leading_values[:number] @ self._leading_values[number]
        expected_values, errors = np.zeros(number), np.full(number, 1 / math.sqrt(leading.size))
        passes = [index + 1 for index in range(number - 1) if self._job.schedule[index] == block]
        previous_number, previous_sample = self._previous_passes.get(block, (0, sample))
        if passes and previous_number == passes[-1]:
            correlations[previous_number] = previous_sample @ sample
            expected_values[previous_number] = expected_correlation
            errors[previous_number] = 1 / math.sqrt(sample.size)
        self._previous_passes[block] = number, sample
        for other in np.flatnonzero(abs(correlations - expected_values) > _MAX_ERROR * errors)[:1]:
            yield Violation(
                "P6",
                f"{subject} has the correlation {correlations[other]:.3f} with that of round {other}, "
                f"expected {expected_values[other]:.3f}",
            )

    def _compute_moments(self, number: int) -> tuple[float, float]:
        """Return the diagonal entry of G^-1, and the correlation with the block's previous pass.

        G^-1 is tridiagonal, so the neighbouring passes determine both.
        """
        schedule, guarantee = self._job.schedule, self._job.guarantee
        block = schedule[number - 1]
        index = min(schedule[: number - 1].count(block), 2)
        passes = np.arange(index + 1 + (block in schedule[number:]))
        covariance = np.linalg.inv(
            (guarantee.noise_correlation if guarantee else 0.0) ** abs(passes[:, None] - passes)
        )
        variance, previous = covariance[index, index], max(index - 1, 0)
        return variance, covariance[index, previous] / math.sqrt(variance * covariance[previous, previous])
