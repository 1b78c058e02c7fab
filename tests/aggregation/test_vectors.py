"""The vectors masked.json and privacy.json, which the JavaScript client reproduces, fit the library."""

import copy
import functools
import hashlib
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
)
from fedlap.aggregation.evaluation.statistics import FIELD_COUNT, encode_statistics
from fedlap.aggregation.masking.envelope import (
    EnvelopeContent,
    is_envelope_key_certified,
    load_private_key,
    open_envelope,
)
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM, HEADER_SIZE_BYTES, MaskedHeader
from fedlap.aggregation.masking.norm_check import MaskSketcher, Prover, UpdateSketcher
from fedlap.aggregation.masking.update_hash import hash_update
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.aggregation.proof.limits import compute_norm_limits, find_limit_violation
from fedlap.aggregation.proof.sketch import Sketch
from fedlap.codec.ring import get_word_dtype, pack_words
from fedlap.codec.stripes import get_trained_values
from fedlap.protocol.job import JobDescriptor
from fedlap.protocol.privacy import EnvelopeKey, PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.support.forgery import mask_words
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


def create_masking(vector: dict):
    masking = MaskedJob(privacy_epsilon=8 if vector.get("has_guarantee") else "inf").masking
    fields = vector.get("header", vector)
    return replace(
        masking,
        ring_bits=fields["ring_bits"],
        max_level=vector["max_level"],
        clip_level=vector["clip_level"],
        min_stripes=1,
        max_stripes=fields["stripe_count"],
    )


def mask_vector(vector: dict):
    header = MaskedHeader(**vector["header"] | {"commitment": ""})
    trained = get_trained_values(header.parameter_count, header.stripe_count)
    levels = trained.gather(7 * np.arange(header.parameter_count) % 11 - 5) * vector["level_factor"]
    leading, set_index = np.zeros(FIRST_VALUE_SUM, int), vector["set_index"]
    leading[SALT_SUMS[set_index]] = 500 * np.arange(8) - 2000
    leading[STATISTICS_SUMS[set_index]] = encode_vector(vector)
    words = np.concatenate([leading, trained.arrange_for_upload(levels, header.stripe_count)])
    return mask_words(header, EnvelopeContent(**vector["content"]), words, set_index)


def compute_results(vector: dict, prefix: bytes) -> tuple[dict, bytes]:
    """Return the vector's `results` and its payload."""
    (header, content, packed), masking = mask_vector(vector), create_masking(vector)
    mask_seed, bits = bytes.fromhex(content.mask_seed), header.ring_bits
    challenge = hashlib.sha256(b"fedlap sketch 1" + prefix).digest()[:16]
    mask = pack_words(generate_words(mask_seed, 0, header.sum_count, get_word_dtype(bits)), bits)
    parts = {"words": packed}
    for name, data in (("word_sketch", packed), ("mask_sketch", mask)):
        (sketch := Sketch(challenge, bits)).feed(data[FIRST_VALUE_SUM * bits // 8 :])
        parts[name] = (sketch.finish_sums() & 2**bits - 1).astype("<u4").tobytes()
    (prover := Prover(masking, prefix, mask_seed)).feed(packed)
    parts["proof"] = proof = prover.create_proof(bytes.fromhex(vector["proof_seed"]))
    parts["product_polynomial"] = proof[16:][: 8 * 511]
    (sketcher := UpdateSketcher(masking, bytes.fromhex(VECTORS["sample_key"]))).feed(prefix + packed + proof)
    query = sketcher.create_query(hash_update(prefix + packed + proof).digest)
    verifier = MaskSketcher(masking, sketcher.hint, content, vector["set_index"]).create_verifier()
    assert verifier.is_valid(query)
    parts |= {"aggregator_share": query.verifier_share, "key_holder_share": verifier.share}
    results = {f"{name}_sha256": hashlib.sha256(data).hexdigest() for name, data in parts.items()}
    return results | {"challenge": challenge.hex(), "digest": query.update_digest}, prefix + packed + proof


def compute_limits(vector: dict) -> dict:
    masking, count = create_masking(vector), vector["parameter_count"]
    limits = compute_norm_limits(masking, count, vector["stripe_count"], vector["norm_factor"])
    return {
        "max_norm": limits.max_norm,
        "bucket_deviation": limits.bucket_deviation,
        "circuit_limits": list(limits.circuit_limits),
        "is_accepted": find_limit_violation(masking, count) is None,
    }


@pytest.mark.parametrize("vector", VECTORS["updates"], ids=lambda vector: vector["name"])
def test_update_has_the_stated_prefix_words_and_proof(vector: dict) -> None:
    prefix, (header, content, _) = bytes.fromhex(vector["prefix"]), mask_vector(vector)
    assert MaskedHeader.parse(prefix) == MaskedHeader(**vector["header"]) == header
    private_key = load_private_key(VECTORS["envelope_private_key"])
    opened = open_envelope(
        prefix[HEADER_SIZE_BYTES:], private_key, VECTORS["descriptor_digest"], header.encode()
    )
    assert opened == EnvelopeContent(**vector["content"]) == content
    results, payload = compute_results(vector, prefix)
    assert (results, len(payload)) == (vector["results"], header.size_bytes)
    assert payload.hex() == vector.get("payload", payload.hex())


@pytest.mark.parametrize("vector", VECTORS["limits"])
def test_limits(vector: dict) -> None:
    assert compute_limits(vector) == vector["results"]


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
