"""The commitment and the candidate sums of an update under a guarantee."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.parties import encode_unchecked_words
from fedlap.aggregation.masking import masked_encoder
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import (
    BLINDING_WORD_COUNT,
    FIRST_VALUE_WORD,
    PREFIX_SIZE_BYTES,
    MaskedHeader,
)
from fedlap.aggregation.masking.range_candidates import compute_candidate_sums, select_candidates
from fedlap.aggregation.masking.range_check import (
    compute_blinding_deviation,
    compute_worst_rms,
    correlate_blinding,
    passes_every_selection,
    sample_mask,
)
from fedlap.aggregation.schemes.update_hash import hash_update
from fedlap.codec.update import InvalidUpdateError
from fedlap.protocol.statistics import ClientStatistics
from tests.support.masking import MaskedJob, create_range_query

PARAMETER_COUNT = 3000
DELTA = np.random.default_rng(1).standard_normal(PARAMETER_COUNT).astype(np.float32)


def unmask_candidates(job, payload):
    header, seed = MaskedHeader.parse(payload), bytes.fromhex(job.open_envelope(payload).mask_seed)
    masks = generate_words(seed, 0, BLINDING_WORD_COUNT + header.sum_count, job.scheme.sum_dtype)
    return compute_candidate_sums(header, payload[PREFIX_SIZE_BYTES : header.tag_table_offset], masks)[1]


def query_payload(job, payload):
    query = create_range_query(payload, "0" * 64)
    return query, sample_mask(MaskedHeader.parse(payload), query.seed, job.open_envelope(payload), 0)


def validate_payload(job, payload):
    validator = job.scheme.create_validator(job.create_metadata().terms, len(payload))
    for start in range(0, len(payload), 333):
        validator.feed(payload[start : start + 333])
        assert validator.validated_sum_count <= job.scheme.count_sums(PARAMETER_COUNT)
    return validator.create_contribution("client", hash_update(payload))


@pytest.mark.parametrize("ring_bits", [12, 16, 20, 24, 32])
def test_key_holders_see_the_candidates_that_the_client_has_checked(ring_bits):
    job = MaskedJob(PARAMETER_COUNT, privacy_epsilon=8)
    job.set_descriptor(replace(job.descriptor, masking=replace(job.masking, ring_bits=ring_bits)))
    payload, _ = job.encode_update(
        DELTA, statistics=ClientStatistics(train_loss=2.0), width=job.scheme.widths[-1]
    )
    sums = unmask_candidates(job, payload)
    for _ in range(10):
        query, sample = query_payload(job, payload)
        selected_sums = sums[select_candidates(query.seed), np.arange(BLINDING_WORD_COUNT)]
        assert np.array_equal(sample.unmask_query(query)[0], selected_sums)
        assert sample.is_in_range(query, job.masking)


def create_private_job(**settings):
    return MaskedJob(PARAMETER_COUNT, privacy_epsilon=8, **settings)


@pytest.mark.parametrize("normals", [[1.7] * 4, [1.7, -1.7] * 2])
def test_blinding_that_would_fail_a_selection_is_drawn_again(monkeypatch, normals):
    job, generate_normals = create_private_job(), masked_encoder.generate_normals
    first_normals = np.tile(normals, BLINDING_WORD_COUNT // 4)

    def generate_large_first_blinding(seed, start, count):
        return generate_normals(seed, start, count) if start else first_normals

    monkeypatch.setattr(masked_encoder, "generate_normals", generate_large_first_blinding)
    payload, _ = job.encode_update(DELTA)
    sums = unmask_candidates(job, payload)
    first_blinding = compute_blinding_deviation(job.masking) * correlate_blinding(job.masking, first_normals)
    assert sums.mean(axis=0) @ first_blinding < 0.75 * first_blinding @ first_blinding
    assert passes_every_selection(sums, job.masking, 1.0)
    validate_payload(job, payload)


def test_worst_rms_is_that_of_the_worst_selection():
    generator = np.random.default_rng(0)
    sums = generator.integers(-1000, 1000, (2, BLINDING_WORD_COUNT))
    selections = np.repeat(list(np.ndindex((2,) * 8)), 4, axis=1)
    groups = sums[selections, np.arange(BLINDING_WORD_COUNT)].reshape(-1, 8, 4)
    expected = [np.mean(groups**2, axis=(1, 2)).max(), np.mean(groups.sum(axis=2) ** 2 / 4, axis=1).max()]
    assert compute_worst_rms(sums, 4) == pytest.approx(np.sqrt(expected))
    candidates = select_candidates(generator.bytes(16)).reshape(8, 4)
    assert (candidates == candidates[:, :1]).all() and np.unique(candidates).size > 1


def measure_accepted_share(job, level_count, update_count):
    """Return the share that passes of constant updates without blinding, each with its own commitment."""
    payload, _ = job.encode_update(DELTA)
    header, content = MaskedHeader.parse(payload), job.open_envelope(payload)
    words = np.zeros(BLINDING_WORD_COUNT + header.sum_count, np.int64)
    words[FIRST_VALUE_WORD:], accepted_count = round(level_count * job.masking.clip_level), 0
    for index in range(update_count):
        content = replace(content, mask_seed=f"{index:032x}")
        payload = encode_unchecked_words(
            header, content, words, job.masking.envelope_key.public_key, job.digest
        )
        query, sample = query_payload(job, payload)
        accepted_count += sample.is_in_range(query, job.masking)
    return accepted_count / update_count


@pytest.mark.parametrize(("fleet_size", "level_count"), [(99, 21.1), (990, 24.5)])
def test_update_at_the_limit_of_release_0_3_0_is_mostly_refused(fleet_size, level_count):
    """That release accepted half of them. Five such clients of 99 ruin the job of harmful_updates.py."""
    job = create_private_job(clients_per_round=99, rounds=40, fleet_size=fleet_size)
    assert measure_accepted_share(job, level_count * job.masking.guarantee.mean_norm, 200) < 0.3


def test_words_that_differ_from_the_commitment_are_refused():
    """A client could otherwise choose its words after it has learned the candidates."""
    job = MaskedJob(PARAMETER_COUNT, privacy_epsilon=8)
    payload, _ = job.encode_update(DELTA)
    validate_payload(job, payload)
    for offset in (56, 87, PREFIX_SIZE_BYTES, MaskedHeader.parse(payload).tag_table_offset - 1):
        with pytest.raises(InvalidUpdateError, match="commitment"):
            validate_payload(job, payload[:offset] + bytes([payload[offset] ^ 1]) + payload[offset + 1 :])


def test_no_commitment_makes_the_sample_counts_of_most_sums_even():
    """Words at half the ring cancel in pairs, so each candidate must have its own parity."""
    job = MaskedJob(PARAMETER_COUNT, privacy_epsilon=8)
    payload, _ = job.encode_update(DELTA)
    header = MaskedHeader.parse(payload)
    words = np.full(BLINDING_WORD_COUNT + header.sum_count, 2 ** (header.ring_bits - 1))
    words[:FIRST_VALUE_WORD] = 0
    key = job.masking.envelope_key.public_key
    payload = encode_unchecked_words(header, job.open_envelope(payload), words, key, job.digest)
    is_even = unmask_candidates(job, payload) == 0
    assert 0.4 < is_even.mean() < 0.6 and not is_even.all(axis=0).any()


@pytest.mark.parametrize("epsilon", ["inf", 8])
def test_update_has_a_commitment_and_tags_if_and_only_if_its_job_has_noise(epsilon):
    job = MaskedJob(2**21, privacy_epsilon=epsilon)
    payload, _ = job.encode_update(np.zeros(2**21, np.float32), width=job.scheme.widths[1])
    header = dataclasses.replace(MaskedHeader.parse(payload), commitment="1" * 64 if epsilon == "inf" else "")
    words, key = np.zeros(BLINDING_WORD_COUNT + header.sum_count), job.masking.envelope_key.public_key
    payload = encode_unchecked_words(header, job.open_envelope(payload), words, key, job.digest)
    with pytest.raises(InvalidUpdateError, match="must have a commitment if and only if"):
        validate_payload(job, payload)


def test_update_without_its_tags_is_refused():
    job = MaskedJob(2**21, privacy_epsilon=8)
    payload, _ = job.encode_update(np.zeros(2**21, np.float32))
    with pytest.raises(InvalidUpdateError, match=f"not {len(payload)}"):
        validate_payload(job, payload[: MaskedHeader.parse(payload).tag_table_offset])


@pytest.mark.parametrize(
    ("has_noise", "norm_factor"), [(False, 0), (False, 2**16 - 1), (True, 2**16 + 1), (True, 2**32 - 1)]
)
def test_norm_factor_outside_its_range_is_refused(has_noise, norm_factor):
    job = create_private_job() if has_noise else MaskedJob(DELTA.size)
    payload, _ = job.encode_update(DELTA)
    header = dataclasses.replace(MaskedHeader.parse(payload), norm_factor=norm_factor).encode()
    with pytest.raises(InvalidUpdateError, match=f"norm_factor is {norm_factor},"):
        validate_payload(job, header + payload[len(header) :])
