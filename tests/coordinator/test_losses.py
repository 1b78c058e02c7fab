import math

import pytest
from msgspec.structs import replace

from fedlap.aggregation.masked_format import FIRST_STATISTICS_SUM, FIRST_VALUE_SUM
from fedlap.aggregation.noise import generate_noise
from fedlap.aggregation.statistics import decode_losses, encode_losses, estimate_loss_error
from fedlap.coordinator.feedback.losses import LossReportStore, find_divergence
from fedlap.protocol.device_messages import LossReport
from fedlap.protocol.log import Log
from fedlap.protocol.privacy import PrivacyPolicy
from tests.coordinator.jobs import create_job, create_summary
from tests.support.masking import MaskedJob


def create_record(summaries, **fields):
    return replace(create_job()[1], history=Log(summaries), **fields)


@pytest.mark.parametrize(
    ("losses", "expected"), [([2.0, 2.2, 1e20, 1.7e308, 2.1, None], 2.1), ([50.0], None), ([50.0] * 3, None)]
)
def test_a_few_of_forty_clients_cannot_set_the_loss(losses, expected):
    store = LossReportStore(create_job(clients_per_round=40)[0])
    for index, loss in enumerate(losses):
        store.add_report(f"client-{index}", LossReport(1, loss, loss))
    (summary,) = store.merge_into_summaries([create_summary(1, counted_count=40)], {})
    assert (summary.train_loss, summary.held_out_loss) == (expected, expected)


def test_one_report_to_a_new_leader_does_not_replace_the_recorded_loss():
    store = LossReportStore(create_job(clients_per_round=40)[0])
    store.add_report("client", LossReport(1, 50.0))
    assert store.merge_into_summaries([create_summary(1, train_loss=2.0)], {})[0].train_loss == 2.0


def test_released_held_out_losses_reach_their_versions():
    summaries = LossReportStore(create_job()[0]).merge_into_summaries(
        [create_summary(1), create_summary(2)], {0: 2.4, 1: 2.3}
    )
    losses = [(item.initial_held_out_loss, item.held_out_loss) for item in summaries]
    assert losses == [(2.4, 2.3), (None, None)]


@pytest.mark.parametrize(
    ("losses", "is_diverged"),
    [
        ([3.0, 2.5, 2.0, 2.0, 5.0, 6.0, 7.0], True),
        ([3.0, 2.5, 2.0, 9.0, 2.0, 9.0, 2.0], False),
        ([0.1, 0.1, 0.3, 0.3, 0.3], False),
        ([9.0, 9.0, 9.0], False),
    ],
)
def test_divergence_needs_a_sustained_rise(losses, is_diverged):
    history = [create_summary(index + 1, train_loss=loss) for index, loss in enumerate(losses)]
    assert (find_divergence(create_record(history)) is not None) == is_diverged


@pytest.mark.parametrize(
    ("losses", "resumed_version", "is_diverged"),
    [
        ([3.1, 3.3, 3.2, 3.4, 3.5], 0, True),
        ([2.5, 2.6, 3.5, 2.5, 2.6], 0, False),
        ([3.1, 3.3, 3.2, 3.4, 3.5], 2, False),
        ([2.4, 2.4, 3.2, 3.4, 3.5], 2, True),
    ],
)
def test_a_job_that_is_worse_than_its_version_0_from_the_start_has_diverged(
    losses, resumed_version, is_diverged
):
    history = [
        create_summary(index + 1, train_loss=3.2, held_out_loss=loss, initial_held_out_loss=2.43)
        for index, loss in enumerate(losses)
    ]
    reason = find_divergence(create_record(history, resumed_version=resumed_version))
    assert (reason is not None and "from 2.430 at version 0 to 3.500" in reason) == is_diverged


def test_the_noise_of_a_small_private_cohort_pauses_no_healthy_job_and_hides_no_diverged_one():
    job = MaskedJob(
        10**6, PrivacyPolicy(), clients_per_round=100, rounds=300, block_count=30, fleet_size=1000
    )

    def find_pause(secret, losses):
        history = []
        for number, loss in enumerate(losses, start=1):
            noise = generate_noise(job.descriptor, secret, number, FIRST_STATISTICS_SUM, FIRST_VALUE_SUM)
            train, held_out = decode_losses(
                job.masking, 110 * encode_losses(job.masking, (loss, loss)) + noise, 110
            )
            initial = held_out if number == 1 else None
            history.append(
                create_summary(
                    number, train_loss=train, held_out_loss=held_out, initial_held_out_loss=initial
                )
            )
            if find_divergence(create_record(history, loss_error=estimate_loss_error(job.descriptor))):
                return number

    for secret in (b"%d" % index for index in range(8)):
        assert find_pause(secret, [2.5] * 150) is None
        assert 20 < find_pause(secret, [2.5] * 20 + [8.0] * 20) < 35
        assert find_pause(secret, [math.inf] * 20) is not None
