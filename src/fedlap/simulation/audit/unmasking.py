"""P5 and P6: what the words that key holders served unmask, and the noise that they leave."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedlap.simulation.audit import masking
from fedlap.simulation.audit.documents import JobDocument
from fedlap.simulation.audit.ledger import MISSING_EVIDENCE, Violation
from fedlap.simulation.audit.masking import CHECK_SUM_COUNT, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.simulation.audit.noise import Noise, NoiseChecker, find_wrong_deviation
from fedlap.simulation.audit.round_sums import RoundInput, RoundSums
from fedlap.simulation.history import MaskSumServed

_SET_COUNT = 3


@dataclass(frozen=True)
class RoundMeans:
    committed: NDArray[np.float32] | None
    """None if the evidence does not determine it."""
    noiseless: NDArray[np.float32]
    findings: Sequence[Violation] = ()
    set_noise: NDArray[np.int64] | None = None
    """On the statistics words, with one row per evaluation set."""


class Unmasker:
    """Takes the rounds of a job in order."""

    def __init__(self, job: JobDocument, replies: Sequence[MaskSumServed]) -> None:
        self._job, self._masking = job, job.masking
        self._noise_checker = NoiseChecker(job)
        self._statistics_noise: list[Noise] = []
        self._statistics_deviation = 0.0
        self._replies: defaultdict[int, list[MaskSumServed]] = defaultdict(list)
        for reply in replies:
            self._replies[reply.round].append(reply)

    def unmask_round(self, number: int, source: RoundInput, result: RoundSums) -> RoundMeans:
        order, ring_bits = source.order, self._masking.ring_bits
        stops = np.sort([order.stripe_stops[update.width - 1] for update in source.updates])
        update_counts = stops.size - stops.searchsorted(order.list_words(source.chunks), side="right")
        is_released = update_counts >= self._masking.min_sum_size
        sums = result.sums * is_released
        noiseless = masking.compute_mean(self._job, order, sums, update_counts)
        served = self._assemble_replies(number, source)
        if isinstance(served, Violation):
            return RoundMeans(None, noiseless, [served])
        leading, unmasked = np.split(
            masking.centre_residues(result.mask_sums - served, ring_bits), [FIRST_VALUE_SUM]
        )
        noise = np.where(is_released, unmasked, masking.centre_residues(-served[FIRST_VALUE_SUM:], ring_bits))
        value_deviation, self._statistics_deviation = masking.compute_deviations(self._masking, order)
        set_noise, served_sets = (
            words[FIRST_STATISTICS_SUM:FIRST_VALUE_SUM].reshape(_SET_COUNT, -1) for words in (leading, served)
        )
        max_set_count = _SET_COUNT
        if not self._masking.guarantee:  # The key holders then serve zeros for a small set.
            set_noise = set_noise[served_sets.any(axis=1)]
            max_set_count = len(source.updates) // self._masking.min_sum_size
        self._statistics_noise.extend(set_noise.astype(np.float32))
        if leading[:CHECK_SUM_COUNT].any():
            findings = [Violation("P2", f"the masks of round {number} are not those of its contributors")]
        elif served[CHECK_SUM_COUNT:FIRST_STATISTICS_SUM].any():
            findings = [Violation("P5", f"round {number} released the salts of its evaluation sets")]
        elif len(set_noise) > max_set_count:
            findings = [Violation("P5", f"round {number} released a set below the minimum sum size")]
        elif abs(unmasked[~is_released]).sum() < abs(noise[~is_released]).sum():
            findings = [Violation("P5", f"round {number} released a stripe below the minimum sum size")]
        else:
            findings = list(
                self._noise_checker.check_round(number, noise.astype(np.float32), value_deviation)
            )
        committed = masking.compute_mean(self._job, order, sums + noise, update_counts)
        return RoundMeans(committed, noiseless, findings, set_noise)

    def check_statistics(self) -> Iterator[Violation]:
        """A round has too few statistics for a test of its own."""
        if self._statistics_noise:
            noise, expected = np.concatenate(self._statistics_noise), self._statistics_deviation
            if (rms := find_wrong_deviation(noise, expected)) is not None:
                yield Violation(
                    "P6", f"the losses' noise has the deviation {rms:.4g}, expected {expected:.4g}"
                )

    def _assemble_replies(self, number: int, source: RoundInput) -> NDArray[np.int64] | Violation:
        ranges = masking.list_sum_ranges(source.order, source.chunks)
        parts = [np.full(stop - start, -1) for start, stop in ranges]
        for reply in self._replies.pop(number, ()):
            words = np.frombuffer(reply.words, masking.get_word_dtype(self._masking))
            for (start, stop), part in zip(ranges, parts, strict=True):
                first, last = max(start, reply.start), min(stop, reply.start + words.size)
                if first < last:
                    new = words[first - reply.start : last - reply.start].astype(np.int64)
                    part[first - start : last - start] = new % 2**self._masking.ring_bits
        served = np.concatenate(parts)
        if served.min() < 0:
            return Violation(MISSING_EVIDENCE, f"no key holder recorded the sum of masks of round {number}")
        return served
