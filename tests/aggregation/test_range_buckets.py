"""The range check of a large private update sums every word."""

import dataclasses
import secrets

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.parties import encode_unchecked_words
from fedlap.aggregation.evaluation.evaluation_sets import STATISTICS_SUMS
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    FIRST_VALUE_WORD,
    MEAN_SAMPLES_PER_SUM,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_check import (
    RangeSampler,
    compute_blinding_deviation,
    compute_max_sum_rms,
    compute_min_half_ring,
    sample_mask,
)
from fedlap.codec.update import InvalidUpdateError
from fedlap.protocol.encoding import encode_message
from tests.support.masking import MaskedJob, create_range_query

PARAMETER_COUNT = 2**18


def create_job(**settings):
    defaults = {"privacy_epsilon": 8, "upload_bits": 16, "fleet_size": 400}
    return MaskedJob(PARAMETER_COUNT, **defaults | settings)


def encode_random_update(job, **fields):
    return job.encode_update(np.random.default_rng(0).standard_normal(PARAMETER_COUNT, np.float32), **fields)[
        0
    ]


def create_check(job, payload):
    query = create_range_query(payload, "0" * 64)
    return query, sample_mask(MaskedHeader.parse(payload), query.seed, job.open_envelope(payload), 0)


def count_accepted_updates(job, indices, levels, update_count=40):
    """Each update has `levels` at the word `indices`, no blinding, and its own mask and commitment."""
    payload, _ = job.encode_update(np.zeros(PARAMETER_COUNT, np.float32))
    header, key, accepted_count = MaskedHeader.parse(payload), job.masking.envelope_key.public_key, 0
    words = np.zeros(BLINDING_WORD_COUNT + header.sum_count, np.int64)
    words[indices] = levels
    for _ in range(update_count):
        content = replace(job.open_envelope(payload), mask_seed=secrets.token_hex(16))
        query, sample = create_check(job, encode_unchecked_words(header, content, words, key, job.digest))
        accepted_count += sample.is_in_range(query, job.masking)
    return accepted_count


@pytest.mark.parametrize(
    ("settings", "format_version"),
    [
        ({}, 6),
        ({"range_check": "full"}, 6),
        ({"range_check": "sampled"}, 5),
        ({"upload_bits": "auto"}, 5),
        ({"privacy_epsilon": "inf"}, 5),
    ],
    ids=str,
)
def test_only_a_private_job_with_more_values_than_samples_has_format_6(settings, format_version):
    job = create_job(**settings)

    assert job.descriptor.format_version == format_version
    assert MaskedHeader.parse(encode_random_update(job)).format_version == format_version
    assert (b"range_check" in encode_message(job.descriptor)) == ("range_check" in settings)


def test_update_with_sampled_sums_is_refused_in_a_job_of_format_6():
    header = MaskedHeader.parse(encode_random_update(job := create_job()))

    with pytest.raises(InvalidUpdateError, match="format_version is 5, expected 6"):
        dataclasses.replace(header, format_version=5).check_limits(job.descriptor, 1)


@pytest.mark.parametrize("index", [FIRST_VALUE_WORD, FIRST_VALUE_WORD + 2**16, -1])
@pytest.mark.parametrize("ring_share", [0.5, 0.25])
def test_single_huge_value_is_refused_at_any_index(index, ring_share):
    job = create_job(clients_per_round=200)

    assert count_accepted_updates(job, index, int(ring_share * 2**job.masking.ring_bits), 10) == 0


@pytest.mark.parametrize("word_kind", ["values", "statistics"])
def test_limits_per_word_are_those_of_the_sampled_check(word_kind):
    job = create_job(clients_per_round=200)
    indices, level = (
        slice(FIRST_VALUE_WORD, None),
        compute_max_sum_rms(job.masking) / MEAN_SAMPLES_PER_SUM**0.5,
    )
    if word_kind == "statistics":
        indices = BLINDING_WORD_COUNT + STATISTICS_SUMS[0]
        level = compute_max_sum_rms(job.masking) * (BLINDING_WORD_COUNT / indices.size) ** 0.5

    assert count_accepted_updates(job, indices, round(level / 3)) == 40
    assert count_accepted_updates(job, indices, round(level * 3)) < 4


@pytest.mark.parametrize("ring_bits", [16, 20, 24, 32])
def test_honest_update_passes_however_its_payload_is_split(ring_bits):
    job = create_job(clients_per_round=2)
    job.set_descriptor(replace(job.descriptor, masking=replace(job.masking, ring_bits=ring_bits)))
    for width in job.scheme.widths:
        payload, sampler = encode_random_update(job, width=width), RangeSampler(bytes(32))
        offsets = np.random.default_rng(1).integers(0, len(payload), 300)
        for piece in np.split(np.frombuffer(payload, np.uint8), np.sort([*offsets, *range(850, 1600, 7)])):
            sampler.feed(piece)
        query = sampler.create_query("0" * 64)
        sample = sample_mask(MaskedHeader.parse(payload), query.seed, job.open_envelope(payload), 0)

        assert sample.is_in_range(query, job.masking)


def test_blinding_and_ring_grow_with_the_sums():
    job, sums = create_job(clients_per_round=2), []
    for _ in range(30):
        query, sample = create_check(job, job.encode_update(np.zeros(PARAMETER_COUNT, np.float32))[0])
        sums.append(sample.unmask_query(query)[0])
    sum_factor = (job.trained.count / BLINDING_WORD_COUNT / MEAN_SAMPLES_PER_SUM) ** 0.5
    deviation = (3 + 2 / 26) ** 0.5 * compute_blinding_deviation(job.masking)

    assert np.std(sums) == pytest.approx(sum_factor * deviation, rel=0.2)
    assert 2 ** (job.masking.ring_bits - 1) > 0.999 * sum_factor * compute_min_half_ring(job.masking)
