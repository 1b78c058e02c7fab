"""The vectors masked.json and privacy.json, which the JavaScript client reproduces, fit the library."""

import copy
import functools
import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.evaluation.evaluation_sets import (
    SALT_SUMS,
    STATISTICS_SUMS,
    compute_set_index,
    list_set_digests,
)
from fedlap.aggregation.evaluation.statistics import FIELD_COUNT, encode_statistics
from fedlap.aggregation.masking.envelope import is_envelope_key_certified, load_private_key, open_envelope
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import HEADER_SIZE_BYTES, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.masking.range_candidates import compute_candidate_sums, compute_tag_table
from fedlap.aggregation.masking.range_check import (
    compute_blinding_deviation,
    compute_rms_limits,
    compute_worst_rms,
    correlate_blinding,
)
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.aggregation.schemes.update_hash import hash_update
from fedlap.codec.ring import centre_words, gather_words, get_word_dtype
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import EnvelopeKey, PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.support.masking import MaskedJob, create_allowance

VECTORS, PRIVACY = (
    json.loads((Path(__file__).parents[2] / "docs" / "vectors" / f"{name}.json").read_text())
    for name in ("masked", "privacy")
)


def encode_vector(vector: dict) -> np.ndarray:
    job = MaskedJob(privacy_epsilon=8 if vector.get("has_guarantee") else "inf").descriptor
    job = replace(job, masking=replace(job.masking, max_level=vector["max_level"], gain_clip=1.0))
    names = ("train_loss", "loss_difference", "step_share", "token_share", "target_share")
    values = [None if value is None else float(value) for value in vector["statistics"]]
    statistics = ClientStatistics(**dict(zip(names, values, strict=True)))
    return encode_statistics(job, job.spec.rounds, statistics, vector.get("uniforms", [0.5] * FIELD_COUNT))


def test_evaluation_sets() -> None:
    masking = SimpleNamespace(evaluation_set_count=3)
    for vector in VECTORS["sets"]:
        assert (
            compute_set_index(masking, VECTORS["descriptor_digest"], vector["credential"])
            == vector["set_index"]
        )


def test_statistics_words() -> None:
    for vector in VECTORS["statistics"]:
        assert encode_vector(vector).tolist() == vector["words"]


def test_envelope_key_is_certified() -> None:
    key = EnvelopeKey(**VECTORS["envelope_key"])
    assert is_envelope_key_certified(key, VECTORS["job_id"], [VECTORS["identity_key"]])


@pytest.mark.parametrize("vector", VECTORS["updates"], ids=lambda vector: vector["name"])
def test_payload_holds_the_stated_content_and_words(vector: dict) -> None:
    payload = bytes.fromhex(vector["payload"])
    header = MaskedHeader.parse(payload)
    assert (header, header.size_bytes) == (MaskedHeader(**vector["header"]), len(payload))
    envelope, private_key = payload[HEADER_SIZE_BYTES:PREFIX_SIZE_BYTES], VECTORS["envelope_private_key"]
    content = open_envelope(
        envelope, load_private_key(private_key), VECTORS["descriptor_digest"], header.encode()
    )
    assert msgspec.to_builtins(content) == vector["content"]

    trained = get_trained_values(header.parameter_count, header.stripe_count)
    levels = trained.gather(7 * np.arange(header.parameter_count) % 11 - 5)
    leading, set_index = np.zeros(128, int), vector["set_index"]
    leading[SALT_SUMS[set_index]] = 500 * np.arange(8) - 2000
    leading[STATISTICS_SUMS[set_index]] = encode_vector(vector)
    values = trained.arrange_for_upload(levels, header.stripe_count)
    expected = np.concatenate([30 * np.arange(32) - 1000, leading, values])
    words = gather_words(payload[PREFIX_SIZE_BYTES:], np.arange(expected.size), header.ring_bits)
    mask = generate_words(
        bytes.fromhex(content.mask_seed), 0, expected.size, get_word_dtype(header.ring_bits)
    )
    assert np.array_equal(centre_words(words - mask, header.ring_bits), expected)
    assert list_set_digests(words[32:], header.ring_bits)[set_index] == content.set_digest
    if header.commitment:
        packed, seed = payload[PREFIX_SIZE_BYTES : header.tag_table_offset], bytes.fromhex(content.mask_seed)
        masked_sums, sums = compute_candidate_sums(header, packed, mask)
        assert hash_update(payload).commitment == header.commitment
        assert compute_tag_table(seed, masked_sums) == payload[header.tag_table_offset :]
        assert compute_worst_rms(sums, 4) == pytest.approx(vector["worst_rms"])


@pytest.mark.parametrize("vector", VECTORS["range_checks"])
def test_blinding_and_limits(vector: dict) -> None:
    masking = SimpleNamespace(**vector)
    blinding = correlate_blinding(masking, (7 * np.arange(32) % 11 - 5) / 3)
    assert np.rint(compute_blinding_deviation(masking) * blinding).tolist() == vector["blinding"]
    assert compute_rms_limits(masking) == pytest.approx(vector["limits"], abs=1e-3)


@pytest.mark.parametrize("vector", PRIVACY["policy_checks"], ids=lambda vector: vector["name"])
def test_policy_check(vector: dict) -> None:
    descriptor = copy.deepcopy(PRIVACY["descriptor"])
    for path, value in vector["changes"].items():
        *parents, key = path.split(".")
        functools.reduce(dict.get, parents, descriptor)[key] = value
    job, policy = msgspec.convert(descriptor, JobDescriptor), msgspec.convert(vector["policy"], PrivacyPolicy)
    assert (find_policy_violation(job, policy, [VECTORS["identity_key"]]) is None) == vector["is_accepted"]


def test_costs() -> None:
    job = msgspec.convert(PRIVACY["descriptor"], JobDescriptor)
    for vector in PRIVACY["max_costs"]:
        assert compute_max_cost(vector["epsilon"]) == pytest.approx(vector["cost"], rel=1e-9)
    for vector in PRIVACY["charges"]:
        allowance, norm_factors = create_allowance(job), []
        for number in vector["rounds"]:
            allowance, norm_factor = allowance.charge_round(number)
            norm_factors.append(norm_factor)
        assert norm_factors == vector["norm_factors"]
        assert allowance.remaining_cost == pytest.approx(vector["remaining_cost"], abs=1e-9)
        refused_rounds = [number for number in range(1, 13) if not allowance.can_afford([number])]
        assert refused_rounds == vector["refused_rounds"]
    assert create_allowance(job).count_remaining_rounds() == PRIVACY["affordable_round_count"]
