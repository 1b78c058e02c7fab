"""Recomputation of an evaluation job's result from the loss differences that its phones measured."""

import math
from collections.abc import Iterator

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedlap.simulation.audit import masking
from fedlap.simulation.audit.ledger import Violation
from fedlap.simulation.audit.round_sums import RoundInput
from fedlap.simulation.history import EvaluationPublished

# Of the fields "has a difference", "difference" and "steps" in docs/formats.md.
_FIELD_INDICES, _WORD_INDICES, _AMPLITUDES = [3, 4, 7], [10, 11, 20], np.array([8, 8, 6])
# In clients. The service rounds each set's sums to two decimals.
_SUM_TOLERANCE = 0.05


class _EvaluationTerms(msgspec.Struct, frozen=True):
    gain_clip: float
    evaluation_set_count: int = 1


class _EvaluationDocument(msgspec.Struct, frozen=True):
    masking: _EvaluationTerms


def check_evaluation(
    source: RoundInput, noise: NDArray[np.int64], published: EvaluationPublished
) -> Iterator[Violation]:
    """`noise` has one row per evaluation set: the noise that the key holders added to its words."""
    terms = msgspec.json.decode(source.descriptor_text, type=_EvaluationDocument).masking
    sums, deviations = _sum_sets(source, terms, noise)
    sums = sums if deviations.any() else sums[sums[:, 0] >= 1]
    counts = sums[:, :1].clip(-3 * deviations[0])
    count = max(min(counts.sum(), len(source.updates)), 1)
    means = sums[:, 1:].sum(0) / count
    if len(sums) == 3:  # The mean stays within one set's standard deviation of the median of the sets' means.
        set_count = max(min(np.median(counts), len(source.updates) / 3), 1)
        limits = np.hypot(deviations[1:], math.sqrt(set_count)) / set_count
        medians = np.median(sums[:, 1:] / counts.clip(1), 0)
        means = means.clip(medians - limits, medians + limits)
    difference, sign = means.clip(-1, 1)
    for name, expected, tolerance in (
        ("client_count", count, 0.5 + _SUM_TOLERANCE),
        ("difference", terms.gain_clip * difference, terms.gain_clip * _SUM_TOLERANCE / count),
        ("improved_share", (1 + sign) / 2, _SUM_TOLERANCE / count),
    ):
        if abs((value := getattr(published, name)) - expected) > tolerance:
            yield Violation("P2", f"the evaluation's {name} is {value:.6g}, expected {expected:.6g}")


def _sum_sets(
    source: RoundInput, terms: _EvaluationTerms, noise: NDArray[np.int64]
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return each set's sums of the three fields, and the deviation of their noise, both in clients."""
    parameters = source.job.masking
    amplitudes = _AMPLITUDES * (parameters.max_level // 8)
    sums, sizes = np.zeros((terms.evaluation_set_count, 3)), np.zeros(terms.evaluation_set_count)
    for update in source.updates:
        fields = np.zeros(3)
        if (difference := update.loss_difference) is not None:
            fields[:] = 1, np.clip(difference / terms.gain_clip, -1, 1), 1 if difference < 0 else -1
        if parameters.guarantee:
            fields[0] = 1 - fields[0]
            uniforms = masking.LevelReader(update, parameters).generate_field_uniforms()[_FIELD_INDICES]
            fields = np.floor(fields * amplitudes + uniforms) / amplitudes
        sums[update.masking.set_index] += fields
        sizes[update.masking.set_index] += 1
    if parameters.guarantee is None:
        return sums * (sizes >= parameters.min_sum_size)[:, np.newaxis], np.zeros(3)
    _, deviation = masking.compute_deviations(parameters, source.order)
    sums += noise[: len(sums), _WORD_INDICES] / amplitudes
    sums[:, 0] = len(source.updates) / len(sums) - sums[:, 0]
    return sums, deviation / amplitudes
