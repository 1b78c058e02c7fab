"""The probability that the range check of a private job accepts an update above its limit.

python -m journal.experiments.sparse_range_check

See journal/bugs/r6-D6-unsampled-values.md.
"""

import contextlib
import dataclasses
import math
from unittest import mock

import numpy as np

from fedlap.aggregation.masking import range_candidates
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_WORD, SAMPLE_COUNT, MaskedHeader
from fedlap.aggregation.masking.range_buckets import sum_word_buckets
from fedlap.aggregation.masking.range_check import compute_rms_limits
from fedlap.codec.ring import get_word_dtype, pack_words
from tests.support.masking import MaskedJob

COMMITMENT_COUNT = 2048
SELECTION_COUNT = 2048
JOBS = {
    "tight ring": MaskedJob(2**18, privacy_epsilon=8, upload_bits=16, fleet_size=400),
    "wide ring": MaskedJob(
        3_540_096, privacy_epsilon=2, fleet_size=10**6, clients_per_round=6500, rounds=300
    ),
    "format 5": MaskedJob(690_000, privacy_epsilon=8, fleet_size=10**5, clients_per_round=2000),
}


def sum_two_buckets_per_word(header, words):
    """The attempted fix. Its sums have sqrt(2) times the deviation."""
    sums, second_header = sum_word_buckets(header, words), dataclasses.replace(header, round=header.round + 1)
    sums[FIRST_VALUE_WORD:] += sum_word_buckets(second_header, words)[FIRST_VALUE_WORD:]
    return sums


def measure_acceptance(header, words, limits):
    """Return, for each random commitment, the share of the aggregator's selections that pass."""
    generator, shares = np.random.default_rng(0), []
    words = words.astype(get_word_dtype(header.ring_bits))
    packed_words, masks = pack_words(words, header.ring_bits), np.zeros_like(words)
    selections = generator.integers(0, 32, (SELECTION_COUNT, 8))
    for _ in range(COMMITMENT_COUNT):
        header = dataclasses.replace(header, commitment=generator.bytes(32).hex())
        sums = range_candidates.compute_candidate_sums(header, packed_words, masks)[1]
        groups = sums.astype(np.float64).reshape(32, 8, 4)
        squares = np.array([np.square(groups).sum(axis=2), np.square(groups.sum(axis=2))])
        rms = np.sqrt(squares[:, selections, np.arange(8)].sum(axis=2) / 32)
        shares.append((rms <= limits[:, None]).all(axis=0).mean())
    return np.array(shares)


def print_acceptance(name, job):
    header = MaskedHeader.parse(job.encode_update(np.zeros(job.parameter_count, np.float32))[0])
    limits = header.sum_factor * np.array(compute_rms_limits(job.masking))
    max_norm, half_ring = math.sqrt(32) * limits[1], 2 ** (header.ring_bits - 1)
    print(f"{name}: {header.value_word_count} values, half the ring is {half_ring / max_norm:.1f} limits")

    def print_row(label, indices, level, blinding=0, has_two_buckets=False):
        words = np.zeros(FIRST_VALUE_WORD + header.value_word_count, np.int64)
        words[:4], words[FIRST_VALUE_WORD + np.asarray(indices)] = blinding, round(level)
        patch = mock.patch.object(range_candidates, "sum_word_buckets", sum_two_buckets_per_word)
        with patch if has_two_buckets else contextlib.nullcontext():
            shares = measure_acceptance(header, words, limits * math.sqrt(1 + has_two_buckets))
        print(f"  {label}: mean {shares.mean():.2%}, best commitment {shares.max():.0%}", flush=True)

    if not header.has_buckets:
        offsets = np.arange(header.value_word_count) * SAMPLE_COUNT / header.value_word_count % 1
        print_row("1 value at half the ring, between two strata", [np.abs(offsets - 0.5).argmin()], half_ring)
        return
    print_row("1 value at half the ring, blinding in one sum", [0], half_ring, [half_ring, 0, 0, 0])
    print_row("1 value of 2 limits, blinding in one group", [0], 2 * max_norm, round(-max_norm / 2))
    print_row("2 values at half the ring", range(2), half_ring)
    print_row("2 values at half the ring, 2 buckets each", range(2), half_ring, has_two_buckets=True)
    print_row("4 values at a quarter of the ring", range(4), half_ring / 2)
    for factor in (2, 4):
        for count in (2, 3, 4, 5, 8, 16, 4096):
            if (level := factor * max_norm / math.sqrt(count)) <= half_ring:
                print_row(f"{count} values, norm of {factor} limits", range(count), level)


if __name__ == "__main__":
    for item in JOBS.items():
        print_acceptance(*item)
