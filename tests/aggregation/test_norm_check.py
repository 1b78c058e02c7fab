"""The norm check from a client's update to the verdict: completeness, privacy and soundness."""

import dataclasses
import hashlib
import itertools
import math
import secrets
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.evaluation.evaluation_sets import SALT_SUMS, STATISTICS_SUMS
from fedlap.aggregation.evaluation.statistics import FIELD_COUNT, encode_statistics
from fedlap.aggregation.masking import masked_encoder
from fedlap.aggregation.masking.envelope import seal_envelope
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_SUM,
    FIRST_VALUE_SUM,
    PREFIX_SIZE_BYTES,
    InvalidUpdateError,
    MaskedHeader,
)
from fedlap.aggregation.masking.norm_check import MaskSketcher, Prover, UpdateSketcher
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.aggregation.proof import norm_proof
from fedlap.aggregation.proof.limits import compute_max_statistics_norm, compute_norm_limits
from fedlap.aggregation.proof.norm_proof import PROOF_SIZE_BYTES, VERIFIER_SHARE_SIZE_BYTES
from fedlap.aggregation.proof.polynomials import list_root_powers
from fedlap.codec.field64 import MODULUS
from fedlap.codec.ring import unpack_words
from fedlap.protocol.encoding import decode_message, encode_message
from fedlap.protocol.job import Comparison
from fedlap.protocol.key_holder_messages import NormQuery, UploadHint
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.support.forgery import encode_unchecked_slack, mask_words
from tests.support.masking import IDENTITY_KEYS, UPDATE_RMS, MaskedJob

SAMPLE_KEY = bytes(range(32))
TARGET_SETTINGS = {"clients_per_round": 6500, "fleet_size": 10**6, "privacy_epsilon": 2, "rounds": 300}
epsilon_parameter = pytest.mark.parametrize("epsilon", [8, "inf"])


def create_job(parameter_count, ring_bits=None, **settings):
    job = MaskedJob(parameter_count, **settings)
    masking = replace(job.masking, ring_bits=ring_bits or job.masking.ring_bits)
    job.set_descriptor(replace(job.descriptor, masking=masking))
    return job


def encode_values(job, values, secret=None, **fields):
    encoder = job.scheme.create_encoder(job.create_metadata(**fields), secret or secrets.token_bytes(32))
    return encoder.encode_update(np.resize(values, job.trained.count).astype(np.float32))


def get_max_norm(job):
    return compute_norm_limits(job.masking, job.parameter_count, job.masking.max_stripes).max_norm


def alter_element(data, offset, change=1):
    value = (int.from_bytes(data[offset : offset + 8], "little") + change) % MODULUS
    return bytes(data[:offset]) + value.to_bytes(8, "little") + bytes(data[offset + 8 :])


def list_honest_values(generator, count):
    """Return zeros, dense values, one value, constant rows, and as many as possible at max_level."""
    indices = np.arange(count)
    patterns = (indices < 0, generator.standard_normal(count), indices == count // 2, indices >= 0)
    return [1e3 * UPDATE_RMS * values for values in (*patterns, indices % 16 == 0, indices < count // 16)]


@epsilon_parameter
@pytest.mark.parametrize("parameter_count", [1, 100, 4096, 4097, 65_536, 270_001])
def test_honest_update_passes_at_every_size_width_and_norm_factor(epsilon, parameter_count):
    job = MaskedJob(parameter_count, privacy_epsilon=epsilon, upload_bits=16)
    statistics = ClientStatistics(train_loss=9.0, loss_difference=-9.0, step_share=1, token_share=1)
    cases = itertools.product(
        list_honest_values(np.random.default_rng(1), job.trained.count),
        {job.scheme.widths[0], job.scheme.widths[-1]},
        (0, 1, 3000, 2**16) if epsilon == 8 else (2**16,),
    )
    for values, width, norm_factor in cases:
        fields = {"width": width, "norm_factor": norm_factor, "statistics": statistics, "round_number": 4}
        payload = encode_values(job, values, **fields)
        assert job.is_accepted(payload) and read_levels(job, payload)[STATISTICS_SUMS].any()


def read_levels(job, payload):
    header, seed = MaskedHeader.parse(payload), bytes.fromhex(job.open_envelope(payload).mask_seed)
    words = unpack_words(payload[PREFIX_SIZE_BYTES:], header.sum_count, header.ring_bits)
    return (words - generate_words(seed, 0, words.size, words.dtype)) & 2**header.ring_bits - 1


@pytest.mark.parametrize("ring_bits", [12, 16, 20, 24, 32])
def test_most_concentrated_permitted_update_has_a_proof_under_every_challenge(ring_bits):
    """forge_update has no second attempt. Its values fill whole columns of the sketch's rows."""
    job = create_job(1088 if ring_bits == 12 else 150_000, ring_bits, clients_per_round=4, upload_bits=16)
    assert find_policy_violation(job.descriptor, DEMO_POLICY, IDENTITY_KEYS) is None
    payload, max_level = encode_values(job, 0), job.masking.max_level
    levels = np.zeros(job.trained.count, np.int64)
    indices = np.argsort(np.arange(levels.size) % 4096, kind="stable")
    levels[indices[: get_max_norm(job) ** 2 // max_level**2]] = max_level
    assert all(job.is_accepted(job.forge_update(payload, levels)) for _ in range(100))


@pytest.mark.parametrize(
    ("epsilon", "is_evaluation", "max_level"),
    [("inf", False, 8), ("inf", True, 8), *itertools.product([8], [False, True], [8, 16, 23, 31, 4096])],
)
def test_no_honest_statistics_exceed_their_limit(epsilon, is_evaluation, max_level):
    job, generator = MaskedJob(privacy_epsilon=epsilon).descriptor, np.random.default_rng(max_level)
    comparison = Comparison(baseline="a", candidate="b", baseline_blocks=(), stripe_count=1)
    masking = replace(job.masking, max_level=max_level, gain_clip=1.0)
    job = replace(job, masking=masking, comparison=comparison if is_evaluation else None)
    differences = [None, math.inf, *np.linspace(-1.1, 1.1, 221)]
    largest_square = 0
    for difference, share, uniform in itertools.product(differences, (0, 0.47, 1), (0, 1 - 2**-16)):
        statistics = ClientStatistics(
            train_loss=generator.choice((0, 8, generator.uniform(-2e4, 2e4))),
            loss_difference=difference,
            step_share=share,
            token_share=share,
            target_share=share,
        )
        words = encode_statistics(job, job.spec.rounds, statistics, [uniform] * FIELD_COUNT)
        largest_square = max(largest_square, int(words @ words))
    limit = compute_norm_limits(masking, 1, 1).statistics_square
    assert (0.85 * limit if epsilon == 8 else 0) <= largest_square <= limit


@epsilon_parameter
def test_client_whose_proof_fails_sends_a_valid_update_of_zeros_under_a_new_mask(epsilon, monkeypatch):
    job, create_proof, mask_seeds = MaskedJob(3000, privacy_epsilon=epsilon), Prover.create_proof, []

    def fail_once(prover, proof_seed):
        mask_seeds.append(prover._mask_seed)
        if len(mask_seeds) == 1:
            raise norm_proof.NormLimitError
        return create_proof(prover, proof_seed)

    monkeypatch.setattr(Prover, "create_proof", fail_once)
    statistics = ClientStatistics(train_loss=2.0)
    payload, _ = job.encode_update(np.full(3000, UPDATE_RMS, np.float32), statistics=statistics)
    assert job.is_accepted(payload) and len(set(mask_seeds)) == 2
    assert not read_levels(job, payload)[FIRST_STATISTICS_SUM:].any()


def list_altered_queries(job, payload, generator):
    """Yield what an aggregator can send in place of its query. Each draws the same numbers for any update."""
    query = job.create_query(payload, sample_key=SAMPLE_KEY)
    share, header = query.verifier_share, MaskedHeader.parse(payload)
    for offset in range(0, VERIFIER_SHARE_SIZE_BYTES, 8):
        yield replace(query, verifier_share=alter_element(share, offset, int(generator.integers(1, 2**63))))
    yield replace(query, verifier_share=bytes(len(share)))
    yield replace(query, verifier_share=b"\xff" * len(share))
    yield replace(query, seed=generator.bytes(16))
    yield replace(query, check_digest="0" * 64)
    # It can add any levels to the words, also the negative of a correct guess, and any offset to the proof.
    words = unpack_words(payload[PREFIX_SIZE_BYTES:], header.sum_count, header.ring_bits)
    levels, indices = read_levels(job, payload), np.arange(words.size)
    changes = [
        (indices == generator.integers(FIRST_STATISTICS_SUM, words.size)) * change
        for change in (1, -1, job.masking.max_level, 2 ** (header.ring_bits - 1))
        for _ in range(10)
    ]
    changes += [(indices >= FIRST_STATISTICS_SUM) * factor * levels.astype(np.int64) for factor in (-1, -2)]
    for change in changes:
        altered_words = (words + change.astype(words.dtype)).tobytes()
        altered = bytes(payload[:PREFIX_SIZE_BYTES]) + altered_words + payload[header.proof_offset :]
        yield replace(job.create_query(altered, sample_key=SAMPLE_KEY), check_digest=query.check_digest)
    # Elements 766 to 861 are the slacks' bits. Flipping one compares the norm with another limit.
    for index, change in itertools.product((0, 2, 510, 511, 513, *range(766, 862, 3)), (1, -1)):
        altered = alter_element(payload, header.proof_offset + 16 + 8 * index, change)
        yield job.create_query(altered, sample_key=SAMPLE_KEY)


@epsilon_parameter
@pytest.mark.parametrize("seed", range(3))
def test_verdict_on_an_altered_query_does_not_depend_on_an_honest_update(epsilon, seed):
    job = create_job(20_000, 16, privacy_epsilon=epsilon)
    for index, values in enumerate(list_honest_values(np.random.default_rng(seed), job.trained.count)):
        statistics = ClientStatistics(train_loss=index, step_share=index / 5)
        payload = encode_values(job, values, bytes([seed, index]) * 16, statistics=statistics)
        true_query = job.create_query(payload, sample_key=SAMPLE_KEY)
        verifier = job.create_verifier(true_query)
        verdicts = [
            (verifier if query.seed == true_query.seed else job.create_verifier(query)).is_valid(query)
            for query in list_altered_queries(job, payload, np.random.default_rng(seed))
        ]
        assert verifier.is_valid(true_query) and len(verdicts) > 500 and not any(verdicts)


def test_aggregator_that_guesses_the_update_cannot_confirm_it():
    """A correct guess gives it the whole mask, but not the key holders' wire seeds."""
    job = MaskedJob(3000)
    payload = encode_values(job, UPDATE_RMS)
    query, header = job.create_query(payload), MaskedHeader.parse(payload)
    mask_seed = bytes.fromhex(job.open_envelope(payload).mask_seed)
    mask_sums = Prover(job.masking, query.prefix, mask_seed)._mask.finish_sums()
    for seed, is_expected in ((bytes(16), False), (mask_seed, True)):
        limits = header.compute_norm_limits(job.masking)
        share = norm_proof.compute_key_holder_share(limits, query.prefix, mask_sums, seed, query.seed)
        # Adding 1 to a wire adds the key holders' wire to the product.
        altered = alter_element(query.verifier_share, 0)
        altered = alter_element(altered, len(altered) - 32, int.from_bytes(share[:8], "little"))
        assert job.create_verifier(query).is_valid(replace(query, verifier_share=altered)) == is_expected


def test_wires_that_the_key_holders_see_are_uniform_for_zeros_and_for_the_same_mask():
    job = MaskedJob(3000)
    payload = encode_values(job, 0)
    prefix, seed = bytes(payload[:PREFIX_SIZE_BYTES]), bytes.fromhex(job.open_envelope(payload).mask_seed)
    shares = []
    for index in range(64):
        (prover := Prover(job.masking, prefix, seed)).feed(payload[PREFIX_SIZE_BYTES:-PROOF_SIZE_BYTES])
        payload[-PROOF_SIZE_BYTES:] = prover.create_proof(bytes([index]) * 16)
        shares.append(np.frombuffer(job.create_query(payload, sample_key=SAMPLE_KEY).verifier_share, "<u8"))
    wires = np.array(shares)[:, :393]
    assert np.unique(wires).size == wires.size and abs(np.mean(wires / MODULUS) - 0.5) < 0.015


def test_proof_seed_does_not_follow_from_the_mask_seed(monkeypatch):
    job, derive_seed = MaskedJob(3000), masked_encoder.derive_seed
    monkeypatch.setattr(
        masked_encoder,
        "derive_seed",
        lambda secret, purpose: derive_seed(secret, purpose) if purpose.startswith(b"proof") else bytes(16),
    )
    monkeypatch.setattr(masked_encoder, "seal_envelope", lambda *_: bytes(768))
    first, second = (encode_values(job, 0) for _ in range(2))
    assert first[:-PROOF_SIZE_BYTES] == second[:-PROOF_SIZE_BYTES]
    assert first[-PROOF_SIZE_BYTES:][:16] != second[-PROOF_SIZE_BYTES:][:16]


def test_salt_and_rounding_do_not_follow_from_the_mask_seed(monkeypatch):
    """Otherwise the key holders could confirm a guess of the update with its commitment."""
    job, derive_seed = MaskedJob(3000), masked_encoder.derive_seed
    monkeypatch.setattr(
        masked_encoder,
        "derive_seed",
        lambda secret, purpose: bytes(16) if purpose == b"mask" else derive_seed(secret, purpose),
    )
    payloads = [encode_values(job, job.masking.scale / 2) for _ in range(2)]
    assert {job.open_envelope(payload).mask_seed for payload in payloads} == {"00" * 16}
    first, second = (read_levels(job, payload) for payload in payloads)
    assert not np.array_equal(first[SALT_SUMS], second[SALT_SUMS])
    assert not np.array_equal(first[FIRST_VALUE_SUM:], second[FIRST_VALUE_SUM:])


def test_no_query_seed_gives_a_root_of_unity_as_a_point(monkeypatch):
    """The query's keystream is replaced by one in which each point follows all 256 roots."""
    job = MaskedJob(3000)
    payload = encode_values(job, UPDATE_RMS)
    expected = job.create_query(payload, sample_key=SAMPLE_KEY)
    expected_verifier, root_counts = job.create_verifier(expected), []

    class RootInserter(norm_proof.KeystreamReader):
        read_count = 0

        def fill_array(self, output):
            self.read_count += 1
            if self._seed != expected.seed or output.size > 1 or self.read_count % 257 == 0:
                return super().fill_array(output)
            root_counts.append(1)
            return list_root_powers(256)[self.read_count % 257 - 1 :][:1]

    monkeypatch.setattr(norm_proof, "KeystreamReader", RootInserter)
    assert job.create_query(payload, sample_key=SAMPLE_KEY) == expected
    assert job.create_verifier(expected) == expected_verifier and len(root_counts) == 4 * 256


@pytest.mark.parametrize("ring_bits", [12, 16, 20, 24, 32])
def test_query_is_the_same_however_the_payload_is_split(ring_bits):
    job = create_job(3000 if ring_bits == 12 else 300_000, ring_bits, clients_per_round=4, upload_bits=16)
    payload, sketcher = encode_values(job, UPDATE_RMS), UpdateSketcher(job.masking, SAMPLE_KEY)
    offsets = [0, 855, 856, 857, *np.random.default_rng(1).integers(0, len(payload), 500)]
    for piece in np.split(np.frombuffer(payload, np.uint8), sorted(offsets)):
        sketcher.feed(piece)
    query = decode_message(encode_message(sketcher.create_query("0" * 64)), NormQuery)
    assert query == job.create_query(payload, sample_key=SAMPLE_KEY)
    assert job.create_verifier(query).is_valid(query)


def test_expanded_chunks_are_the_mask_and_give_the_same_verifier():
    job = MaskedJob(300_000, upload_bits=16)
    query = job.create_query(payload := encode_values(job, 0))
    content, count = job.open_envelope(payload), MaskedHeader.parse(payload).sum_count
    sketcher = MaskSketcher(job.masking, UploadHint(query.prefix, query.seed), content, 0)
    sums = np.zeros(count, job.scheme.sum_dtype)
    for start, words in sketcher.expand_mask():
        sums[start : start + words.size] += words
    assert np.array_equal(sums, generate_words(bytes.fromhex(content.mask_seed), 0, count, sums.dtype))
    assert sketcher.create_verifier() == job.create_verifier(query)


def test_aggregator_without_a_sample_key_creates_no_query():
    with pytest.raises(ValueError, match="sample_key has 0 bytes"):
        UpdateSketcher(MaskedJob().masking, b"")


@pytest.fixture(scope="module")
def target_job():
    job = MaskedJob(10**8, PrivacyPolicy(), block_count=30, **TARGET_SETTINGS)
    return job, encode_values(job, np.random.default_rng(1).standard_normal(10**5))


def test_honest_update_of_the_target_passes_within_its_planned_size(target_job):
    job, payload = target_job
    assert job.is_accepted(payload) and len(payload) == pytest.approx(7.8e6, rel=0.01)
    limits = MaskedHeader.parse(payload).compute_norm_limits(job.masking)
    ratios = [limits.compute_searched_norm(count) / limits.max_norm for count in (0, 4)]
    assert ratios == pytest.approx([1.06, 1.5], abs=0.02)


@pytest.mark.parametrize(
    "pattern",
    [
        *("dense", "constant", "one value", "two values", "two rows", "random words"),
        *("half ring", "two half-ring values", "two half-ring rows", "quarter-ring rows", "half-ring column"),
    ],
)
def test_harmful_update_of_the_target_is_refused(target_job, pattern):
    (job, payload), generator = target_job, np.random.default_rng(1)
    count, half_ring = job.trained.count, 2 ** (job.masking.ring_bits - 1)
    indices = np.arange(count)
    levels = {
        "dense": lambda: generator.standard_normal(count),
        "constant": lambda: indices >= 0,
        "one value": lambda: indices == count - 1,
        "two values": lambda: np.isin(indices, (5, 4096 + 5)),
        "two rows": lambda: indices < 2 * 4096,
        "random words": lambda: generator.integers(0, 2 * half_ring, count),
        "half ring": lambda: np.full(count, half_ring),
        "two half-ring values": lambda: half_ring * np.isin(indices, (5, 4096 + 5)),
        "two half-ring rows": lambda: half_ring * (indices < 2 * 4096),
        "quarter-ring rows": lambda: half_ring // 2 * (indices < 4 * 4096),
        "half-ring column": lambda: half_ring * (indices % 4096 == 0),
    }[pattern]().astype(np.float64)
    if "ring" not in pattern and pattern != "random words":
        levels *= 1.3 * get_max_norm(job) / np.linalg.norm(levels)
        # Some levels are rounded up, until the norm is 1.3 times the limit again.
        magnitudes = np.floor(np.abs(levels))
        fractions = (levels**2 - magnitudes**2) / (2 * magnitudes + 1)
        levels = np.sign(levels) * (magnitudes + (generator.random(count) < fractions))
        assert np.linalg.norm(levels) / get_max_norm(job) == pytest.approx(1.3, abs=0.005)
    assert not any(job.is_accepted(job.forge_update(payload, levels)) for _ in range(3))


@pytest.mark.parametrize(
    "settings",
    [
        {"clients_per_round": 4},
        {},
        {"clients_per_round": 2000},
        {"privacy_epsilon": 8},
        {"privacy_epsilon": 0.1, "clients_per_round": 2000, "rounds": 300},
    ],
    ids=str,
)
@pytest.mark.parametrize("parameter_count", [100, 4096, 2**16])
def test_harmful_update_of_a_small_job_is_refused(settings, parameter_count):
    job, generator = MaskedJob(parameter_count, **settings), np.random.default_rng(1)
    payload, masking, count = encode_values(job, 0), job.masking, job.trained.count
    half_ring, statistics_norm = 2 ** (masking.ring_bits - 1), compute_max_statistics_norm(masking)
    factor = 3 if masking.ring_bits < 32 else 3 + 2**15 / get_max_norm(job)
    assert job.is_accepted(job.forge_update(payload, np.ones(count)))
    for levels in (
        np.full(count, math.ceil(factor * masking.clip_level)),
        generator.integers(0, 2 * half_ring, count),
        np.full(count, half_ring),
        [half_ring],
    ):
        assert not job.is_accepted(job.forge_update(payload, levels))
    # The proof does not cover the check words.
    assert not job.is_accepted(job.forge_update(payload, [1], first_sum=0))
    honest_norm = math.isqrt(compute_norm_limits(masking, 1, 1).statistics_square)
    for word in (honest_norm, -honest_norm, int(statistics_norm) + 1, half_ring):
        is_accepted = job.is_accepted(job.forge_update(payload, [word], FIRST_STATISTICS_SUM))
        assert is_accepted == (abs(word) == honest_norm)


def test_two_huge_values_are_refused_after_a_search_over_prefixes():
    """They then cancel in one of the eight repetitions. That passes the documented norm, and no more."""
    job, value_indices = MaskedJob(3 * 4096, privacy_epsilon=8, upload_bits=16), [5, 4096 + 5]
    payload, levels = encode_values(job, 0), np.zeros(job.trained.count, np.int64)
    limit = MaskedHeader.parse(payload).compute_norm_limits(job.masking).compute_searched_norm(1) / math.sqrt(
        2
    )
    for value, is_expected in (
        (2 ** (job.masking.ring_bits - 1), False),
        (1.01 * limit, False),
        (limit, True),
    ):
        levels[value_indices] = value
        header, content = MaskedHeader.parse(payload), job.open_envelope(payload)
        header, content, packed = mask_words(header, content, np.append(np.zeros(128, int), levels))
        prefix = find_cancelling_prefix(job, header, content)
        (prover := Prover(job.masking, prefix, bytes.fromhex(content.mask_seed))).feed(packed)
        with mock.patch.object(norm_proof, "_encode_slack", encode_unchecked_slack):
            assert job.is_accepted(prefix + packed + prover.create_proof(bytes(16))) == is_expected


def find_cancelling_prefix(job, header, content):
    """Return one under which word 5 of rows 0 and 1 share a bucket once, with opposite signs."""
    while True:
        key = job.masking.envelope_key.public_key
        prefix = header.encode() + seal_envelope(content, key, job.digest, header.encode())
        challenge = hashlib.sha256(b"fedlap sketch 1" + prefix).digest()[:16]
        shifts = generate_words(challenge, 0, 128, "<u4").astype(np.int64).reshape(8, 16) * 4159 >> 32
        if len(repetitions := np.flatnonzero(shifts[:, 0] == shifts[:, 1])) == 1:
            index = 256 + 4160 * int(repetitions[0]) + int(5 - shifts[repetitions[0], 0]) % 4159
            if generate_words(challenge, index, 1, "<u2")[0] & 3 in (1, 2):
                return prefix


def test_limit_is_that_of_the_stripes_and_the_norm_factor_in_the_header():
    job = MaskedJob(2**18, privacy_epsilon=8, upload_bits=16)
    payload = encode_values(job, 0, width=job.scheme.widths[-1], norm_factor=2**15)
    count = MaskedHeader.parse(payload).value_word_count
    for share, is_expected in ((0.45, True), (0.75, False)):
        levels = np.full(count, round(share * job.masking.clip_level))
        assert job.is_accepted(job.forge_update(payload, levels)) == is_expected
    header = dataclasses.replace(MaskedHeader.parse(payload), norm_factor=0)
    assert header.compute_norm_limits(job.masking).sketch_square == 0


def test_32_bit_ring_adds_at_most_twice_its_rounding_margin_to_an_update_of_one_row():
    """Each bucket then has one word, so the client chooses the bits that the servers drop."""
    job = create_job(4096, 32, privacy_epsilon=8, upload_bits=32)
    payload, max_norm = encode_values(job, 0), get_max_norm(job)
    limits = MaskedHeader.parse(payload).compute_norm_limits(job.masking)
    mask_seed = bytes.fromhex(job.open_envelope(payload).mask_seed)
    low_bits = generate_words(mask_seed, FIRST_VALUE_SUM, 4096, "<u4").astype(np.int64) % 256
    level = 256 * math.isqrt(limits.circuit_limits[0] // (8 * 4096))
    # The rows of padding subtract up to 15 from each sum.
    levels = np.where(low_bits < 128, level + 239 - low_bits, 16 - level - low_bits)
    assert job.is_accepted(job.forge_update(payload, levels))
    assert np.linalg.norm(levels) > level * 64 + 10_000
    assert not job.is_accepted(
        job.forge_update(payload, levels * (max_norm + 33_400) / np.linalg.norm(levels))
    )


def test_forged_product_polynomial_is_refused(monkeypatch):
    """The forged polynomial makes every output zero, so only the gadget's test can refuse it."""
    job, compute_polynomial, slacks = MaskedJob(3000), norm_proof.compute_gadget_polynomial, []
    payload, level = encode_values(job, 0), round(2 * job.masking.clip_level)

    def forge_polynomial(left, right):
        values = compute_polynomial(left, right)
        if left.shape[1] > 1:
            values[2] = (int(values[2]) - 8 * 3000 * level**2) % MODULUS
        return values

    monkeypatch.setattr(norm_proof, "compute_gadget_polynomial", forge_polynomial)
    monkeypatch.setattr("tests.support.forgery.encode_unchecked_slack", record_slack(slacks))
    assert not job.is_accepted(job.forge_update(payload, np.full(3000, level)))
    assert len(slacks) == 2


def record_slack(slacks, encode_slack=norm_proof._encode_slack):
    return lambda slack: slacks.append(slack) or encode_slack(slack)


def test_each_altered_element_of_a_proof_is_refused():
    job = MaskedJob(3000)
    payload = encode_values(job, UPDATE_RMS)
    verifier = job.create_verifier(job.create_query(payload, sample_key=SAMPLE_KEY))
    for offset in range(len(payload) - PROOF_SIZE_BYTES, len(payload), 8):
        assert not verifier.is_valid(job.create_query(alter_element(payload, offset), sample_key=SAMPLE_KEY))


def test_proof_with_a_word_outside_the_field_is_malformed():
    job = MaskedJob(3000)
    with pytest.raises(InvalidUpdateError) as error:
        job.create_query(encode_values(job, 0)[:-8] + MODULUS.to_bytes(8, "little"))
    assert error.value.reason == "format"


@pytest.mark.parametrize("epsilon", [0.1, 0.5, 2, 8, "inf"])
@pytest.mark.parametrize("parameter_count", [1, 1088, 110_592, 3_500_000, 10**8])
@pytest.mark.parametrize(
    ("cohort_size", "upload_bits"), [(4, 16), (100, "auto"), (2000, 4), (50_000, "auto")]
)
def test_every_plan_satisfies_the_limits(epsilon, parameter_count, cohort_size, upload_bits):
    settings = {"clients_per_round": cohort_size, "upload_bits": upload_bits, "privacy_epsilon": epsilon}
    job = MaskedJob(parameter_count, **settings)
    assert find_policy_violation(job.descriptor, DEMO_POLICY, IDENTITY_KEYS) is None
    assert (256 * job.masking.clip_level).is_integer()


def test_clients_and_key_holders_refuse_a_ring_in_which_the_verdict_depends_on_the_update():
    job = create_job(2**20, 12, upload_bits=16)
    assert "norm proof" in find_policy_violation(job.descriptor, DEMO_POLICY, IDENTITY_KEYS)


@pytest.mark.parametrize(
    ("parameter_counts", "clip_level", "max_level", "is_refused"),
    [
        ((64, 64), 11.0, 88, False),
        ((64, 64), 12.0, 96, True),  # Only the bound on one bucket's sum exceeds the ring.
        ((64, 2**20), 11.0, 88, True),
        ((2**20, 64), 11.0, 88, True),
    ],
)
def test_policy_checks_the_sums_of_every_block(parameter_counts, clip_level, max_level, is_refused):
    job = create_job(64, 12, upload_bits=16).descriptor
    blocks = tuple(MaskedJob(count).descriptor.layout.blocks[0] for count in parameter_counts)
    masking = replace(job.masking, clip_level=clip_level, max_level=max_level, max_stripes=256)
    job = replace(job, masking=masking, layout=replace(job.layout, blocks=blocks))
    assert ("norm proof" in (find_policy_violation(job, DEMO_POLICY, IDENTITY_KEYS) or "")) == is_refused
