"""Histories whose statistics went through the product's encoding, without a cluster."""

import functools

import numpy as np
from cryptography.hazmat.primitives import serialization

from fedlap.aggregation.evaluation.statistics import (
    FIELD_COUNT,
    SET_WORD_COUNT,
    decode_statistics,
    encode_statistics,
)
from fedlap.aggregation.masking.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.coordinator.feedback.quality import add_statistics
from fedlap.protocol.evaluation import get_reported_evaluation
from fedlap.protocol.statistics import ClientStatistics
from fedlap.security.tokens import TokenIssuer
from tests.coordinator.jobs import create_summary
from tests.support.masking import IDENTITY_KEY

_ISSUER = TokenIssuer(
    IDENTITY_KEY.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    ).decode()
)


@functools.cache
def create_credential(index):
    return _ISSUER.issue_token("device", f"client-{index}", token_id=str(index))


def sum_statistics(job, round_number, clients, seed=0, forged_words=0):
    """Return the RoundStatistics of `clients`, which take the sets in turn. Set 0 gets `forged_words`."""
    generator, set_count = np.random.default_rng([seed, round_number]), 1
    sums = np.zeros(FIRST_VALUE_SUM - FIRST_STATISTICS_SUM, np.int64)
    if job.masking:
        set_count = job.masking.evaluation_set_count
        sums += generate_noise(job, seed.to_bytes(32), round_number, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM)
    sums = sums.reshape(-1, SET_WORD_COUNT)
    sums[0] += forged_words
    for index, statistics in enumerate(clients):
        sums[index % set_count] += encode_statistics(
            job, round_number, statistics, generator.random(FIELD_COUNT)
        )
    return decode_statistics(job, round_number, sums, len(clients))


def create_history(job, list_members, round_count=None, forged_words=0, seed=0, **fields):
    """`list_members(round)` gives each contributor's held-out loss as a function of the version, or None."""
    history = []
    for number in range(1, (round_count or job.spec.rounds) + 1):
        evaluation, clients = get_reported_evaluation(job, number), []
        for get_loss in list_members(number):
            difference = None
            if evaluation and get_loss:
                difference = get_loss(evaluation.candidate_version) - get_loss(evaluation.reference_version)
            clients.append(ClientStatistics(loss_difference=difference, **fields))
        statistics = sum_statistics(job, number, clients, seed, forged_words)
        summary = create_summary(number, counted_count=len(clients))
        history.append(add_statistics(job, summary, statistics, history))
    return history
