"""The vectors masked.json and privacy.json, which the JavaScript client reproduces, fit the library."""

import copy
import functools
import json
from pathlib import Path
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from fedlap.aggregation.accounting import add_round, compute_max_cost, compute_round_cost
from fedlap.aggregation.envelope import is_envelope_key_certified, open_envelope
from fedlap.aggregation.keystream import generate_words
from fedlap.aggregation.masked_format import HEADER_SIZE_BYTES, PREFIX_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.policy import find_policy_violation
from fedlap.aggregation.range_candidates import compute_candidate_sums, compute_tag_table
from fedlap.aggregation.range_check import (
    compute_blinding_deviation,
    compute_rms_limits,
    compute_worst_rms,
    correlate_blinding,
)
from fedlap.aggregation.statistics import dither_losses, encode_losses
from fedlap.aggregation.update_hash import hash_update
from fedlap.codec.ring import centre_words, gather_words, get_word_dtype
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import EnvelopeKey, PrivacyPolicy

VECTORS, PRIVACY = (
    json.loads((Path(__file__).parents[2] / "docs" / "vectors" / f"{name}.json").read_text())
    for name in ("masked", "privacy")
)


def encode_vector(vector: dict) -> np.ndarray:
    guarantee = SimpleNamespace(held_out_share=vector.get("held_out_share"))
    masking = SimpleNamespace(
        max_level=vector["max_level"], guarantee=guarantee if vector.get("has_guarantee") else None
    )
    losses = [None if loss is None else float(loss) for loss in vector["losses"]]
    return encode_losses(masking, dither_losses(masking, losses, vector.get("uniforms", [0.5] * len(losses))))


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
    content = open_envelope(envelope, private_key, VECTORS["descriptor_digest"], header.encode())
    assert msgspec.to_builtins(content) == vector["content"]

    trained = get_trained_values(header.parameter_count, header.stripe_count)
    levels = trained.gather(7 * np.arange(header.parameter_count) % 11 - 5)
    statistics = encode_vector(vector)
    values = trained.arrange_for_upload(levels, header.stripe_count)
    expected = np.concatenate([30 * np.arange(32) - 1000, np.zeros(64, int), statistics, values])
    words = gather_words(payload[PREFIX_SIZE_BYTES:], np.arange(expected.size), header.ring_bits)
    mask = generate_words(
        bytes.fromhex(content.mask_seed), 0, expected.size, get_word_dtype(header.ring_bits)
    )
    assert np.array_equal(centre_words(words - mask, header.ring_bits), expected)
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
    for vector in PRIVACY["round_costs"]:
        charged = functools.reduce(add_round, vector["charged_rounds"], ())
        assert compute_round_cost(job, charged, vector["round"]) == pytest.approx(vector["cost"], rel=1e-9)
    count = PRIVACY["affordable_round_count"]
    costs = [compute_round_cost(job, ((1, last),) if last else (), last + 1) for last in range(count + 1)]
    assert sum(costs[:-1]) <= compute_max_cost(job.guarantee.epsilon) < sum(costs)
