"""The self-pause and the gain, on histories from the product's encoding."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.privacy.self_pause import SCENARIOS, simulate_job
from fedlap.aggregation.evaluation.statistics import SET_WORD_COUNT, encode_statistics
from fedlap.aggregation.proof.limits import compute_max_statistics_norm
from fedlap.coordinator.feedback.quality import assess_quality
from fedlap.protocol.privacy import PrivacyPolicy
from fedlap.protocol.statistics import ClientStatistics
from tests.coordinator.jobs import create_job, create_summary
from tests.support.masking import MaskedJob
from tests.support.statistics import create_history

JOBS = {
    "cohort_10": create_job(rounds=60)[0],
    "cohort_4": MaskedJob(rounds=60, clients_per_round=4).descriptor,
}
job_parameter = pytest.mark.parametrize("job", JOBS.values(), ids=JOBS)


def set_factor(job, divergence_factor):
    return replace(job, spec=replace(job.spec, divergence_factor=divergence_factor))


def find_pause_round(job, history):
    rounds = range(1, len(history) + 1)
    return next((n for n in rounds if assess_quality(job, history[:n]).divergence), None)


def create_member(level, slope=0.0, rise=0.0, rise_version=20):
    return lambda version: level + slope * version + (rise if version >= rise_version else 0)


# Each gives the members of a round by their own loss level. None has no held-out chat.
COHORTS = {
    "constant": lambda number: (1, 2, 3),
    "two members": lambda number: (1, 6),
    "replaced by higher losses": lambda number: (1, 1.2) if number < 22 else (4, 9),
    "low losses go offline": lambda number: (0.3, 0.3, 3, 3) if number < 22 else (3, 3),
    "one starts when another stops": lambda number: (0.5, 2, 2, None) if number < 22 else (None, 2, 2, 8),
    "one returns with another chat": lambda number: (2, 2, *{-1: [1], 0: [], 1: [9]}[np.sign(number - 21)]),
    "one is often absent": lambda number: (3, 3, 0.2)[: 2 + number % 2],
    "other members in every round": lambda number: (number % 7, number % 5, number / 10),
    "an outlier": lambda number: (2, 2, 2, 3000),
    "negative losses": lambda number: (-5, -2, -9),
}


def create_cohort_history(job, list_levels, **model):
    def list_members(number):
        return [None if level is None else create_member(level, **model) for level in list_levels(number)]

    return create_history(job, list_members)


@job_parameter
@pytest.mark.parametrize("list_levels", COHORTS.values(), ids=COHORTS)
def test_who_reports_changes_neither_the_pause_nor_the_gain(job, list_levels):
    for slope in (0, -0.01):
        history = create_cohort_history(job, list_levels, slope=slope)
        quality = assess_quality(job, history)
        # By the number of clients in the last evaluation. The falling loss adds its gain of 0.58.
        client_count = sum(level is not None for level in list_levels(60))
        threshold = {2: (1.3, 1.9), 3: (0.41, 1), 4: (0.28, 0.87)}[client_count][slope < 0]
        assert find_pause_round(job, history) is None
        assert quality.limitation == f"the self-pause needs a rise of about {threshold} nats above version 58"
        assert (quality.gain.version, quality.gain.value) == (58, pytest.approx(-58 * slope, abs=1e-3))
    for rise_version, expected_round in ((1, 3), (20, 25), (58, 60)):
        history = create_cohort_history(job, list_levels, rise=0.6, rise_version=rise_version)
        assert find_pause_round(job, history) == expected_round


@job_parameter
def test_a_rise_after_a_larger_gain_pauses_the_job(job):
    def get_loss(version):
        return 3.0 if version == 0 else 1.0 if version < 31 else 1.3

    history = create_history(job, lambda number: [get_loss] * 4)
    assert find_pause_round(job, history) == 35
    assert "from version 23 to version 33" in assess_quality(set_factor(job, 1.05), history[:35]).divergence


@job_parameter
def test_a_slow_rise_pauses_the_job_once_it_exceeds_the_margin(job):
    history = create_history(job, lambda number: [create_member(2, slope=0.0035)] * 10)
    assert find_pause_round(job, history) == 30
    assert not assess_quality(set_factor(job, 1.5), history).divergence


@job_parameter
@pytest.mark.parametrize("rise", [1e9, math.inf])
@pytest.mark.parametrize("other_members", [[create_member(2)] * 2, [create_member(2)] * 3, [None] * 3])
def test_one_client_does_not_pause_the_job(job, rise, other_members):
    history = create_history(job, lambda number: [create_member(2, rise=rise), *other_members])
    assert find_pause_round(job, history) is None


@job_parameter
def test_a_majority_of_losses_that_are_not_finite_pauses_the_job(job):
    history = create_history(job, lambda number: [None] * 2, train_loss=math.nan)
    assert (find_pause_round(job, history), history[0].diverged_count) == (1, 2)
    history = create_history(job, lambda number: [create_member(2, rise=math.inf)] * 2 + [create_member(2)])
    assert find_pause_round(job, history) == 25


@pytest.mark.parametrize("cohort_size", [3, 5, 10])
def test_the_spread_of_a_small_changing_cohort_rarely_pauses_a_job(cohort_size):
    job, generator = JOBS["cohort_10"], np.random.default_rng(0)
    members = [lambda version: -0.005 * version + generator.normal(0, 0.1)] * cohort_size
    assert not any(find_pause_round(job, create_history(job, lambda number: members)) for _ in range(30))


@job_parameter
def test_a_resumption_accepts_a_rise_but_not_the_next_one(job):
    members = [lambda version: (version >= 10) + (version >= 50)] * 3
    history = create_history(job, lambda number: members)
    qualities = {
        number: assess_quality(set_factor(job, 1.05), history[:number], accepted_version=17)
        for number in range(16, 61)
    }
    assert min(number for number, quality in qualities.items() if quality.divergence) == 55
    assert "since the resumption" in qualities[20].limitation
    assert "needs a rise of about 0.41" in qualities[40].limitation


def test_the_limitation_says_when_no_check_is_possible():
    def get_limitation(job, members):
        return assess_quality(set_factor(job, 1.05), create_history(job, lambda number: members)).limitation

    assert "too few clients report a held-out loss, so" in get_limitation(JOBS["cohort_10"], [None] * 3)
    small_job = MaskedJob(rounds=30, clients_per_round=5, privacy_epsilon=8).descriptor
    assert "privacy noise, so the self-pause cannot" in get_limitation(small_job, [create_member(2)] * 5)
    large_job = MaskedJob(10**6, PrivacyPolicy(), block_count=30, rounds=30, clients_per_round=100).descriptor
    assert "needs a rise of about 0." in get_limitation(large_job, [create_member(2)] * 100)
    assert assess_quality(large_job, [create_summary(1)]).limitation == "no two versions have been compared"


@job_parameter
def test_a_job_whose_evaluations_end_keeps_its_last_gain_and_says_that_it_is_unchecked(job):
    members = [create_member(2, slope=slope) for slope in (-0.001, -0.099)]
    history = create_history(job, lambda number: members if number <= 30 else [members[0], None])
    # The two differences are 2.7 nats apart, so no threshold is finite. Equal differences give one.
    assert assess_quality(job, history[:30]).limitation == (
        "too few held-out losses remain to outweigh their spread and the gain so far, "
        "so the self-pause cannot detect a rise reliably"
    )
    equal_history = create_history(job, lambda number: [create_member(2, slope=-0.05)] * 2, 30)
    assert "needs a rise of about 2.9 nats above version 28" in assess_quality(job, equal_history).limitation
    quality = assess_quality(job, history)
    assert (quality.gain.first_version, quality.gain.version) == (28, 28)
    assert "too few clients" in quality.limitation


@pytest.mark.parametrize("seed", range(10))
def test_any_words_in_one_set_neither_cause_nor_prevent_a_pause_without_noise(seed):
    job = MaskedJob(rounds=30, clients_per_round=30).descriptor
    words = np.random.default_rng(seed).integers(-(2**11), 2**11, SET_WORD_COUNT)
    for rise, expected_round in ((0.0, None), (0.3, 25)):
        members = [create_member(2, rise=rise)] * 30
        history = create_history(job, lambda _, members=members: members, forged_words=words, train_loss=2.5)
        assert find_pause_round(job, history) == expected_round
        assert (history[-1].train_loss, history[-1].gain.value) == pytest.approx((2.5, -rise), abs=1e-3)


ONE_SET = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a cohort below four minimum sums has one set"
)


@pytest.mark.parametrize("cohort_size", [*(pytest.param(size, marks=ONE_SET) for size in (100, 399)), 400])
def test_a_forger_does_not_pause_a_job_without_noise_under_the_default_minimum_sum(cohort_size):
    settings = {"rounds": 10, "clients_per_round": cohort_size, "privacy_epsilon": "inf"}
    job = MaskedJob(policy=PrivacyPolicy(max_epsilon="inf"), **settings).descriptor
    rise_words, flat_words = (
        encode_statistics(job, job.spec.rounds, ClientStatistics(loss_difference=rise)) for rise in (4.0, 0.0)
    )
    # The largest word that has a proof, in the highest digit of the difference.
    is_difference = np.arange(SET_WORD_COUNT) == np.flatnonzero(rise_words - flat_words)[0]
    forged_words = is_difference * int(compute_max_statistics_norm(job.masking))
    history = create_history(job, lambda _: [create_member(2)] * cohort_size, forged_words=forged_words)
    assert find_pause_round(job, history) is None


@pytest.mark.parametrize("seed", range(3))
def test_a_forger_does_not_decide_the_pause_of_a_private_job_with_one_set(seed):
    assert simulate_job(SCENARIOS["learning"], (100, 200), 0, 1, seed).pause_delay is None
    assert simulate_job(SCENARIOS["step"], (100, 200), 1.0, -1, seed).pause_delay >= 0


@pytest.mark.parametrize("fleet", [(100, 300), (2000, 20_000)])
@pytest.mark.parametrize("name", ["flat", "sparse", "minority"])
def test_neither_the_default_noise_nor_a_forger_pauses_a_healthy_job(name, fleet):
    assert [simulate_job(SCENARIOS[name], fleet, 0, 1, seed).pause_delay for seed in range(3)] == [None] * 3


@pytest.mark.parametrize(("fleet", "rise"), [((100, 1000), 1.0), ((2000, 20_000), 0.2)])
@pytest.mark.parametrize("name", ["step", "majority"])
def test_neither_the_default_noise_nor_a_forger_hides_a_divergence(name, fleet, rise):
    assert all(simulate_job(SCENARIOS[name], fleet, rise, -1, seed).pause_delay >= 0 for seed in range(3))
