"""How often the range check of a private job accepts an update above its limit.

src/fedlap/key_holder/README.md states the rates, and journal/bugs/r6-D6-unsampled-values.md derives them.
"""

import dataclasses
import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.parties import encode_unchecked_words
from fedlap.aggregation.masking.envelope import ENVELOPE_SIZE_BYTES
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    FIRST_VALUE_WORD,
    PREFIX_SIZE_BYTES,
    SAMPLE_COUNT,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_buckets import sum_word_buckets
from fedlap.aggregation.masking.range_check import RangeSampler, compute_max_sum_rms, sample_mask
from fedlap.protocol.privacy import FULL_NORM_FACTOR
from tests.support.masking import MaskedJob

UPDATE_COUNT = 1024


class UncheckedClient:
    """Encodes `words` without clipping or blinding. All results are deterministic."""

    def __init__(self, parameter_count, format_version):
        settings = {"clients_per_round": 6500, "fleet_size": 10**6, "rounds": 300, "privacy_epsilon": 2}
        self.job = job = MaskedJob(parameter_count, **settings)
        payload, _ = job.encode_update(np.zeros(parameter_count, np.float32))
        self.header, self._content = MaskedHeader.parse(payload), job.open_envelope(payload)
        self.words = np.zeros(FIRST_VALUE_WORD + self.header.value_word_count, np.int64)
        self.half_ring = 2 ** (self.header.ring_bits - 1)
        max_sum_rms = self.header.sum_factor * compute_max_sum_rms(job.masking)
        self.max_norm = math.sqrt(BLINDING_WORD_COUNT) * max_sum_rms
        if job.descriptor.format_version != format_version or self.half_ring < 4 * self.max_norm:
            pytest.fail(f"expected format {format_version}, and half a ring of at least 4 * max_norm")

    def encode_update(self, mask_index):
        content, key = replace(self._content, mask_seed=f"{mask_index:032x}"), self.job.masking.envelope_key
        return encode_unchecked_words(self.header, content, self.words, key.public_key, self.job.digest)

    def check_update(self, payload, sample_key):
        # The sampler's seed depends on the envelope, whose ciphertext is random.
        header, sampler = MaskedHeader.parse(payload), RangeSampler(sample_key.to_bytes(32))
        sampler.feed(header.encode() + bytes(ENVELOPE_SIZE_BYTES) + payload[PREFIX_SIZE_BYTES:])
        query = sampler.create_query("0" * 64)
        sample = sample_mask(header, query.seed, self.job.open_envelope(payload), 0)
        return sample.is_in_range(query, self.job.masking)


def assert_acceptance_rate(client, expected_rate):
    """Each update has its own commitment. The tolerance is three standard deviations."""
    accepted_count = sum(client.check_update(client.encode_update(i), i) for i in range(UPDATE_COUNT))
    deviation = math.sqrt(UPDATE_COUNT * expected_rate * (1 - expected_rate))
    assert accepted_count == pytest.approx(UPDATE_COUNT * expected_rate, abs=3 * deviation)


def test_two_values_at_half_the_ring_pass_once_in_32():
    client = UncheckedClient(2**20, format_version=6)
    client.words[FIRST_VALUE_WORD:][:2] = client.half_ring

    assert_acceptance_rate(client, 1 / 32)


def test_two_values_with_twice_the_norm_limit_pass_once_in_16():
    client = UncheckedClient(2**20, format_version=6)
    client.words[FIRST_VALUE_WORD:][:2] = round(math.sqrt(2) * client.max_norm)

    assert_acceptance_rate(client, 1 / 16)


def test_huge_value_between_two_strata_passes_27_percent_of_checks_without_buckets():
    client = UncheckedClient(690_000, format_version=5)
    value_count = client.header.value_word_count
    stratum_offsets = np.arange(value_count) * SAMPLE_COUNT / value_count % 1
    client.words[FIRST_VALUE_WORD + np.abs(stratum_offsets - 0.5).argmin()] = client.half_ring // 2

    assert value_count <= SAMPLE_COUNT
    assert_acceptance_rate(client, 0.27)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the header determines the buckets")
def test_two_huge_values_are_refused_after_a_search_over_headers():
    """The client lowers norm_factor until both values are in one bucket, where they cancel."""
    client = UncheckedClient(2**20, format_version=6)
    client.words[FIRST_VALUE_WORD:][:2] = client.half_ring
    header = MaskedHeader.parse(client.encode_update(0))
    leading_words = client.words[: FIRST_VALUE_WORD + 2].astype(np.uint32)
    for norm_factor in range(FULL_NORM_FACTOR, 0, -1):
        client.header = dataclasses.replace(header, norm_factor=norm_factor)
        if not (sum_word_buckets(client.header, leading_words) % (2 * client.half_ring)).any():
            break
    payload = client.encode_update(0)
    validator = client.job.scheme.create_validator(client.job.create_metadata().terms, len(payload))
    validator.feed(payload)

    assert sum(client.check_update(payload, sample_key) for sample_key in range(40)) < 20
