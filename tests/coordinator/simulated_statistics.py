"""Seeded cohorts whose statistics pass through the product's encoding, withholding, noise and decoding."""

import functools
import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedlap.aggregation.evaluation.evaluation_sets import STATISTICS_SUMS, list_withheld_sums
from fedlap.aggregation.evaluation.statistics import (
    FIELD_COUNT,
    SET_WORD_COUNT,
    decode_statistics,
    encode_statistics,
)
from fedlap.aggregation.masking.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.aggregation.sizing.planning import BLANK_KEY, add_masking
from fedlap.protocol.job import Comparison
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.coordinator.jobs import create_unplanned_job
from tests.support.masking import MaskedJob

ROUND_COUNT = 60


class Cohort(NamedTuple):
    client_count: int
    epsilon: float = math.inf
    min_sum_size: int = 2
    planned_count: int | None = None
    """clients_per_round, if fewer clients deliver."""

    def __str__(self):
        return "-".join(str(item) for item in self if item)


@functools.cache
def plan_job(cohort, kind="training"):
    policy = PrivacyPolicy(min_sum_size=cohort.min_sum_size, max_epsilon=cohort.epsilon)
    count = cohort.planned_count or cohort.client_count
    settings = {"clients_per_round": count, "fleet_size": count}
    if cohort.epsilon < math.inf:
        settings["privacy_epsilon"] = cohort.epsilon
    if kind == "training":
        return MaskedJob(10**6, policy, block_count=10, rounds=ROUND_COUNT, **settings).descriptor
    job, _ = create_unplanned_job(kind=kind, rounds=1, min_updates=count, **settings)
    comparison = Comparison(baseline="a@0", candidate="a@1", baseline_blocks=(), stripe_count=1)
    return add_masking(replace(job, comparison=comparison), policy, BLANK_KEY, count)


def encode_clients(job, round_number, differences, rounding_count=8, **fields):
    """Return one row of words per difference. With a guarantee, several rows sample its random rounding."""
    uniforms = (np.arange(rounding_count) + 0.5) / rounding_count if job.guarantee else [0.5]
    clients = [ClientStatistics(loss_difference=item, **fields) for item in differences]
    return np.array(
        [
            encode_statistics(job, round_number, client, [uniform] * FIELD_COUNT)
            for client in clients
            for uniform in uniforms
        ]
    )


def draw_set_sizes(job, client_count, generator):
    set_count = job.masking.evaluation_set_count
    return generator.multinomial(client_count, [1 / set_count] * set_count)


def draw_clients(set_sizes, row_count, generator):
    """Return, for each set, the number of its clients that send each row."""
    return generator.multinomial(set_sizes, [1 / row_count] * row_count)


def release_statistics(job, round_number, rows, row_counts, seed):
    sums = generate_noise(job, seed.to_bytes(32), round_number, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM)
    sums = sums.reshape(-1, SET_WORD_COUNT)
    sums[: len(row_counts)] += row_counts @ rows
    set_sizes = row_counts.sum(axis=1)
    withheld_sums = list_withheld_sums(job.masking, dict(enumerate(set_sizes.tolist())))
    sums[(STATISTICS_SUMS[:, :1] == withheld_sums).any(axis=1)] = 0
    return decode_statistics(job, round_number, sums, int(set_sizes.sum()))
