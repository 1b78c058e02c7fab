"""A client can change only the statistics of its own set, and no operator learns which set that is."""

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.evaluation.evaluation_sets import (
    SALT_SUMS,
    STATISTICS_SUMS,
    compute_query_digest,
    compute_set_index,
    list_set_digests,
)
from fedlap.aggregation.masking.keystream import generate_words
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM
from fedlap.aggregation.privacy.policy import find_policy_violation
from fedlap.key_holder.mask_sums import Mask, PartialSum, finish_sums, list_noise_segments
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.support.cluster import provision_cluster
from tests.support.masking import IDENTITY_KEYS, MaskedJob
from tests.support.statistics import create_credential

ZEROS = np.zeros(1000, np.float32)
epsilon_parameter = pytest.mark.parametrize("epsilon", [8, "inf"])


def create_job(epsilon):
    policy = PrivacyPolicy(min_sum_size=5, max_epsilon="inf")
    return MaskedJob(ZEROS.size, policy, clients_per_round=30, privacy_epsilon=epsilon)


def encode_update(job, set_index):
    credentials = map(create_credential, range(100))
    credential = next(
        item for item in credentials if compute_set_index(job.masking, job.digest, item) == set_index
    )
    return job.encode_update(ZEROS, credential=credential, statistics=ClientStatistics(train_loss=2.0))


def is_accepted(job, payload, **query_fields):
    query = replace(job.create_query(payload), **query_fields)
    return job.create_verifier(query).is_valid(query)


def fold_payloads(job, payloads):
    sums = np.zeros(job.scheme.count_sums(ZEROS.size), job.scheme.sum_dtype)
    job.scheme.fold_updates(sums, 0, payloads)
    return sums


@epsilon_parameter
@pytest.mark.parametrize("own_index", range(3))
def test_forged_words_pass_only_in_the_set_of_the_credential(epsilon, own_index):
    job = create_job(epsilon)
    payload, _ = encode_update(job, own_index)
    assert is_accepted(job, payload)
    for forged_index in range(3):
        for claimed_index in range(3):
            forged = job.forge_update(payload, [1], STATISTICS_SUMS[forged_index, -1], claimed_index)
            assert is_accepted(job, forged) == (forged_index == claimed_index == own_index)


@epsilon_parameter
def test_no_verdict_on_a_false_digest_shows_the_aggregator_the_set(epsilon):
    job = create_job(epsilon)
    payload, _ = encode_update(job, 1)
    words, ring_bits, verdicts = fold_payloads(job, [payload]), job.masking.ring_bits, []
    for false_index in (None, 0, 1, 2):
        digests = [
            "0" * 32 if i == false_index else item
            for i, item in enumerate(list_set_digests(words, ring_bits))
        ]
        verdicts.append(
            is_accepted(job, payload, check_digest=compute_query_digest(words, ring_bits, digests))
        )
    assert verdicts == [True, False, False, False]


def test_the_salt_keeps_the_key_holders_from_confirming_a_guess_of_the_statistics():
    job = create_job("inf")
    payload, _ = encode_update(job, 2)
    content, words = job.open_envelope(payload), fold_payloads(job, [payload])
    masks = generate_words(bytes.fromhex(content.mask_seed), 0, FIRST_VALUE_SUM, words.dtype)
    assert list_set_digests(words, job.masking.ring_bits)[2] == content.set_digest
    words[SALT_SUMS] = masks[SALT_SUMS]
    assert list_set_digests(words, job.masking.ring_bits)[2] != content.set_digest


@epsilon_parameter
def test_a_release_withholds_the_salts_and_without_noise_a_set_below_the_minimum_sum_size(epsilon):
    job, set_indices = create_job(epsilon), [0] * 4 + [1] * 5 + [2] * 6
    payloads, contributions = zip(*(encode_update(job, index) for index in set_indices), strict=True)
    sums = fold_payloads(job, payloads)
    masks = frozenset(
        Mask(bytes.fromhex(job.open_envelope(payload).mask_seed), sums.size, "", index)
        for payload, index in zip(payloads, set_indices, strict=True)
    )
    terms = {*masks, *list_noise_segments(sums.size)}
    mask_sums = PartialSum(job.descriptor, 1, {1: bytes(32)}, 0).compute_sums(terms, 0, sums.size)
    finish_sums(mask_sums, 0, job.masking, masks)
    assert not mask_sums[SALT_SUMS].any()
    assert mask_sums[STATISTICS_SUMS].any(axis=1).tolist() == [epsilon == 8, True, True]
    if epsilon == "inf":
        statistics = job.scheme.unmask_round(1, contributions, sums, mask_sums).statistics
        assert [item.train_count for item in statistics.set_sums] == [0, 5, 6]


@pytest.mark.parametrize(
    ("epsilon", "cohort_size", "fleet_size", "expected_count"),
    [(8, 100, 299, 1), (8, 100, 300, 3), ("inf", 399, 10_000, 1), ("inf", 400, 400, 3)],
)
def test_a_job_is_split_only_if_each_set_has_the_minimum_sum_size(
    epsilon, cohort_size, fleet_size, expected_count
):
    policy = PrivacyPolicy(max_epsilon=epsilon)
    job = MaskedJob(policy=policy, clients_per_round=cohort_size, fleet_size=fleet_size).descriptor
    assert job.masking.evaluation_set_count == expected_count
    assert find_policy_violation(job, policy, IDENTITY_KEYS) is None


def test_clients_and_key_holders_refuse_the_split_of_a_small_cohort_without_noise():
    policy = PrivacyPolicy(max_epsilon="inf")
    job = MaskedJob(policy=policy, clients_per_round=299).descriptor
    job = replace(job, masking=replace(job.masking, evaluation_set_count=3))
    assert "3 x the minimum sum size" in find_policy_violation(job, policy, IDENTITY_KEYS)


def test_a_renewed_credential_keeps_its_set_and_other_key_holders_give_other_sets(tmp_path):
    def list_set_indices(name):
        profiles = [create_access_profile(tmp_path / name, "device", f"phone-{index}") for index in range(20)]
        return [compute_set_index(job.masking, job.digest, item.privacy.credential) for item in profiles]

    job = create_job(8)
    for name in "ab":
        provision_cluster(tmp_path / name, 1, 1)
    assert list_set_indices("a") == list_set_indices("a") != list_set_indices("b")
