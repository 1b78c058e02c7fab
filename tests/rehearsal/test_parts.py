"""A rehearsal's settings, data, fleet and mean, without a model."""

import json
from types import SimpleNamespace

import numpy as np
import pytest

from fedlap.aggregation.masking.masked import compute_sum_limit
from fedlap.aggregation.masking.masked_format import FIRST_VALUE_SUM
from fedlap.aggregation.privacy.noise import generate_noise
from fedlap.protocol.errors import InvalidInputError
from fedlap.protocol.job import JobSpec
from fedlap.protocol.work import count_round_tokens
from fedlap.rehearsal import cohort_mean
from fedlap.rehearsal.harmful_clients import add_harmful_updates
from fedlap.rehearsal.model_state import plan_rehearsal
from fedlap.rehearsal.participation import CountedUpdate, simulate_participation
from fedlap.rehearsal.proxy_data import load_proxy_data
from fedlap.rehearsal.settings import RehearsalSettings, list_runs
from tests.support.checkpoints import create_messages
from tests.support.masking import UPDATE_RMS, MaskedJob

SPEC = JobSpec(rounds=12, clients_per_round=20)


def test_a_sweep_has_every_combination_of_job_rehearsal_and_fleet_keys():
    runs = list_runs(SPEC, {"trained_clients": 3}, {"privacy_epsilon": [2, 8], "link_sigma": [0, 1]})
    assert [(run.spec.privacy_epsilon, run.fleet.link_sigma) for run in runs] == [
        (2, 0),
        (2, 1),
        (8, 0),
        (8, 1),
    ]
    assert {(run.rehearsal.trained_clients, run.spec.fleet_size) for run in runs} == {(3, 200)}


@pytest.mark.parametrize(
    ("sweep", "expected_text"),
    [
        ({"local_step": [1]}, "did you mean local_steps"),
        ({"rounds": [4, "many"]}, "rounds"),
        ({"trained_clients": [0]}, "trained_clients"),
        ({"fleet_size": [19]}, "below clients_per_round"),
        ({"seed": range(101)}, "101 runs"),
        ({"seed": []}, "0 runs"),
    ],
)
def test_an_invalid_sweep_is_refused_before_any_run(sweep, expected_text):
    with pytest.raises(InvalidInputError, match=expected_text):
        list_runs(SPEC, {}, sweep)


@pytest.mark.parametrize("has_ids", [False, True])
def test_each_chat_belongs_to_one_client(tmp_path, has_ids):
    records = [
        {"messages": create_messages(f"question {index}", "answer")}
        | ({"client_id": str(index % 7)} if has_ids else {})
        for index in range(400)
    ]
    (path := tmp_path / "chats.jsonl").write_text("\r\n".join(map(json.dumps, records)), "utf-8-sig")
    data = load_proxy_data(path, None)
    clients = [list(map(json.loads, content.splitlines())) for content in data.client_records]
    assert sorted(str(chat) for chats in clients for chat in chats) == sorted(map(str, records))
    assert len(clients) == 7 if has_ids else 10 < len(clients) < 40
    assert 20 < len(data.held_out_chats) < 60


def simulate_fleet(**overrides):
    [run] = list_runs(SPEC, {"privacy_epsilon": 8} | overrides, {})
    job = plan_rehearsal(run.spec, MaskedJob(block_count=4).descriptor.layout, 10**8)
    return job, simulate_participation(job, run, count_round_tokens(job.spec))


def test_participation_has_unequal_norms_and_the_stripes_that_slow_phones_omit():
    job, fleet = simulate_fleet(upload_bits=4)
    updates = [update for updates in fleet.rounds for update in updates]
    assert len(fleet.rounds) == 12 and 0.9 < fleet.commit_seconds[-1] / (12 * 160) < 1.6
    assert 0.1 < np.mean([update.width < job.stripe_count for update in updates]) < 0.9
    assert np.mean([update.norm_factor for update in updates]) / 2**16 == pytest.approx(
        job.guarantee.mean_norm, rel=0.3
    )
    assert len({update.norm_factor for update in updates}) > 3


def test_a_large_cohort_is_modelled_at_a_smaller_scale():
    _, fleet = simulate_fleet(clients_per_round=2000, rounds=1)
    assert fleet.fleet_scale == 10 and all(1800 < 10 * len(updates) <= 2600 for updates in fleet.rounds)


def test_a_round_of_one_step_has_no_second_one():
    _, fleet = simulate_fleet(local_steps=1, batch_size=20)
    assert {update.step_count for updates in fleet.rounds for update in updates} == {1}


def test_the_whole_fleet_counts_as_enrolled_for_the_default_delta():
    [run] = list_runs(SPEC, {"privacy_epsilon": 2, "fleet_size": 10**6}, {})
    assert plan_rehearsal(run.spec, MaskedJob().descriptor.layout).guarantee.delta == pytest.approx(1e-7)


def test_the_seed_decides_the_participation():
    """Otherwise the runs of a sweep would differ by more than their settings."""
    assert simulate_fleet()[1] == simulate_fleet()[1] != simulate_fleet(seed=2)[1]


def test_a_fleet_that_cannot_finish_the_job_is_reported():
    with pytest.raises(InvalidInputError, match=r"stalls after 0 of 12 rounds.*min_updates"):
        simulate_fleet(online_rounds=1, offline_rounds=1000)


@pytest.mark.parametrize("epsilon", ["inf", 8])
def test_one_trained_client_gives_the_mean_of_a_cohort_of_its_copies(epsilon):
    job = MaskedJob(2**14, privacy_epsilon=epsilon, fleet_size=400)
    descriptor, masking, trained = job.descriptor, job.masking, job.trained
    signs = np.random.default_rng(0).choice([-1, 1], trained.count).astype(np.float32)
    slow_norm = 0.5 if descriptor.guarantee else 1.0
    updates = 10 * [CountedUpdate(0, 1, 256, 2**16), CountedUpdate(1, 1, 128, int(2**16 * slow_norm))]
    sampled = updates[0]._replace(norm_factor=cohort_mean.compute_mean_norm_factor(updates))
    terms = cohort_mean.compute_terms(descriptor, 1, sampled, UPDATE_RMS * signs, bytes(32))

    mean = cohort_mean.compute_mean(descriptor, 1, [terms], updates, 2.0)

    mean, signs = (trained.arrange_for_upload(values, 256) for values in (mean, signs))
    expected = [UPDATE_RMS, UPDATE_RMS]
    if descriptor.guarantee:
        noise = generate_noise(descriptor, (1).to_bytes(32), 1, FIRST_VALUE_SUM, FIRST_VALUE_SUM + mean.size)
        mean -= noise * masking.scale / descriptor.sum_divisor
        expected = np.array([30, 20]) * masking.clip_level * masking.scale / descriptor.sum_divisor
        assert np.std((mean * signs)[: mean.size // 2]) < 0.1 * expected[0]
    # The encoder may shrink an update by 2%, to keep its rounded norm within the limit.
    assert (mean * signs).reshape(2, -1).mean(axis=1) == pytest.approx(expected, rel=0.03)


def test_harmful_updates_reverse_the_gradient_within_the_searched_norm_and_the_clamp():
    job = MaskedJob(2**18, privacy_epsilon=8, fleet_size=400).descriptor
    model, masking = SimpleNamespace(job=job, planned_job=job), job.masking
    delta = np.random.default_rng(0).standard_normal(2**18).astype(np.float32)

    def compute_levels(kind, share):
        settings = RehearsalSettings(harmful_share=share, harmful_update=kind)
        mean = add_harmful_updates(model, settings, 1, np.zeros_like(delta), delta, 40)
        return mean * job.sum_divisor / masking.scale

    dense, sparse = compute_levels("dense", 1 / 40), compute_levels("sparse", 0.5)
    assert dense @ delta < 0 and sparse @ delta < 0
    assert 1.5 < (rms := np.sqrt(np.mean(dense**2))) / masking.clip_level < 1.7
    # The 20 sparse clients concentrate the same norm on the values with the largest gradient.
    assert np.sqrt(np.mean(sparse**2)) == pytest.approx(20 * rms, rel=0.02)
    assert np.abs(delta[sparse != 0]).min() >= np.abs(delta[sparse == 0]).max()
    assert np.abs(sparse).max() == pytest.approx(compute_sum_limit(masking, 2**18, 40))
