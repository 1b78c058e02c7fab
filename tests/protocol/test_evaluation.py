"""The schedule of the paired evaluations."""

import itertools

import pytest

from fedlap.protocol.evaluation import get_measured_evaluation, get_reported_evaluation
from tests.support.masking import MaskedJob


def list_evaluations(job, get_evaluation=get_measured_evaluation):
    return list(filter(None, (get_evaluation(job, number + 1) for number in range(job.spec.rounds))))


def test_kinds_alternate_up_to_a_total_evaluation_in_the_last_round():
    assert list_evaluations(MaskedJob(rounds=40, block_count=30).descriptor)[-4:] == [
        (25, "recent", 23, 0),
        (30, "total", 28, 0),
        (35, "recent", 33, 3),
        (40, "total", 38, 0),
    ]


@pytest.mark.parametrize("epsilon", [8, "inf"])
@pytest.mark.parametrize("overlap", [True, False])
@pytest.mark.parametrize(("block_count", "local_steps"), [(2, 20), (30, 20), (30, 8), (6, 1), (3, 500)])
@pytest.mark.parametrize("round_count", [3, 7, 60, 301])
def test_schedule_starts_at_version_1_leaves_no_gap_and_ends_near_the_last_version(
    round_count, block_count, local_steps, overlap, epsilon
):
    settings = {"rounds": round_count, "local_steps": local_steps, "overlap": overlap}
    evaluations = list_evaluations(
        MaskedJob(block_count=block_count, privacy_epsilon=epsilon, **settings).descriptor
    )
    assert (evaluations[0].candidate_version, evaluations[0].reference_version) == (1, 0)
    assert evaluations[-1].kind == "total" and evaluations[-1].candidate_version >= round_count - 4
    additional_count = 4 if 100 / local_steps > max(round_count / 4, 5) else 0
    assert len(evaluations) <= 2 + round_count * local_steps / 100 + additional_count
    recent = [item for item in evaluations if item.kind == "recent"]
    assert all(new.reference_version <= old.candidate_version for old, new in itertools.pairwise(recent))


def test_only_a_job_with_noise_repeats_an_evaluation():
    exact, noisy = (MaskedJob(rounds=12, privacy_epsilon=epsilon).descriptor for epsilon in ("inf", 8))
    assert list_evaluations(exact, get_reported_evaluation) == list_evaluations(exact)
    reported_rounds = [item.round for item in list_evaluations(noisy, get_reported_evaluation)]
    assert reported_rounds == [3] * 2 + [5] * 5 + [10] * 3
