"""The audit of masked jobs passes real ones, and fails for each bug planted in servers or clients."""

import dataclasses
import math
import re
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap import failpoints
from fedlap.aggregation.masking import masked, masked_encoder, masked_format
from fedlap.aggregation.masking.keystream import KeystreamReader
from fedlap.aggregation.privacy import budget, noise
from fedlap.aggregation.privacy.accounting import compute_max_cost
from fedlap.client.state import privacy
from fedlap.client.state.job import JobState
from fedlap.client.state.pacing import Pacer
from fedlap.key_holder import budgets, store
from fedlap.key_holder.server import ENDPOINTS
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.job import JobSpec
from fedlap.protocol.privacy import DEMO_POLICY, STRIPE_COUNT, PrivacyPolicy
from fedlap.runtime.key_holders import KeyHolderClient
from fedlap.simulation.audit import spools
from fedlap.simulation.audit.checks import audit_history
from fedlap.simulation.fleet import synthetic_learner, updates
from fedlap.simulation.fleet.spec import Behaviour
from fedlap.simulation.history import (
    SHORT_DIGEST_LENGTH,
    MaskSumServed,
    ReleaseServed,
    SpoolSampled,
    UpdateCreated,
)
from fedlap.simulation.history_files import History
from fedlap.simulation.scenario import SYNTHETIC_UPDATE_RMS
from tests.support.cluster import wait_until
from tests.support.fleet import open_model_store, run_fleet
from tests.support.trainer import create_tiny_model

SPEC = JobSpec(rounds=2, clients_per_round=3, min_updates=3, local_steps=4, fleet_size=3)
THREE_PASSES = replace(SPEC, rounds=6)
NOISY_POLICY = PrivacyPolicy(min_sum_size=3)


async def run_job(directory, spec=SPEC, parameter_count=5000, policy=NOISY_POLICY, example_count=0):
    model = create_tiny_model(open_model_store(directory), 2, parameter_count)
    behaviour = Behaviour(train_seconds=0.1, median_example_count=example_count)
    async with run_fleet(directory, model, spec, behaviour, policy=policy):
        pass
    return audit_history(History(directory / "history"), directory / "model", 1)


def list_details(audit, promise):
    return [finding.detail for finding in audit.findings if finding.promise == promise]


@pytest.fixture(autouse=True)
def correlate_noise(monkeypatch):
    """The planner finds no use for correlation if every client takes part in every round."""
    monkeypatch.setattr(budget, "_CORRELATIONS", [0.8])


@pytest.fixture(autouse=True)
def disable_stop_times(monkeypatch):
    """On a loaded machine, a real deadline would give the phones unequal step counts."""
    monkeypatch.setattr(Pacer, "compute_stop_time", lambda *_: math.inf)


@pytest.fixture
def send_all_stripes(monkeypatch):
    """After a slow upload a phone would omit stripes, which raises the error and lowers the update's norm."""
    monkeypatch.setattr(Pacer, "choose_width", lambda *_: STRIPE_COUNT)


@pytest.fixture
def one_slow_phone(monkeypatch):
    """phone-0 sends the fewest stripes, so that the others have too few clients for a release."""
    encode_update = JobState._encode_update

    def encode_narrow_update(job, *arguments):
        width_index = -1 if job._client_id == "phone-0" else 0
        job.pacer.choose_width = lambda *_: job.scheme.widths[width_index]
        encode_update(job, *arguments)

    monkeypatch.setattr(JobState, "_encode_update", encode_narrow_update)


@pytest.mark.usefixtures("one_slow_phone")
async def test_versions_with_correlated_noise_few_examples_and_withheld_stripes_are_recomputed(tmp_path):
    audit = await run_job(tmp_path, replace(THREE_PASSES, upload_bits=8), 140_001, example_count=1)
    assert audit.findings == []
    assert audit.ledger.job.guarantee.noise_correlation > 0
    assert len({update.width for update in audit.ledger.updates.values()}) == 2
    assert {update.step_count for update in audit.ledger.updates.values()} == {1, 2, 3}


@pytest.mark.usefixtures("one_slow_phone")
async def test_stripe_below_the_minimum_size(tmp_path, monkeypatch):
    monkeypatch.setattr(masked, "count_released_stripes", lambda items, _: max(i.stripe_count for i in items))
    assert (
        list_details(await run_job(tmp_path), "P5")[0]
        == "round 1 released a stripe below the minimum sum size"
    )


async def test_update_that_the_client_encodes_for_a_diverged_round_is_recomputed(tmp_path, monkeypatch):
    monkeypatch.setattr(
        synthetic_learner._SyntheticRound, "is_finite", property(lambda _: False, lambda *_: None)
    )
    monkeypatch.setattr(synthetic_learner, "_GENERATION_WINDOW", 1e12)  # No update is generated ahead.
    audit = await run_job(tmp_path, replace(SPEC, rounds=1))
    assert audit.findings == []
    assert {
        item.masking.levels_per_unit for item in History(tmp_path / "history").get_records(UpdateCreated)
    } == {0}


@pytest.mark.usefixtures("send_all_stripes")
async def test_error_of_a_mean_without_noise_is_that_of_the_rounding(tmp_path):
    audit = await run_job(tmp_path, policy=DEMO_POLICY)
    assert audit.findings == []
    level_rms = SYNTHETIC_UPDATE_RMS / audit.ledger.job.masking.scale
    assert audit.aggregation_error == pytest.approx((1 / 6 / 3) ** 0.5 / level_rms, rel=0.2)


@pytest.mark.usefixtures("send_all_stripes")
@pytest.mark.parametrize("has_short_round", [False, True])
@pytest.mark.parametrize("level_factor", [1.0, 0.01])
async def test_errors_exclude_the_noise_and_show_a_coarse_rounding(
    tmp_path, monkeypatch, level_factor, has_short_round
):
    async def stop_first_phone(learner, result, step_seconds):
        """phone-0 ends each round after one step, as it does before a close deadline."""
        if learner._phone.client_id == "phone-0":
            result = dataclasses.replace(result, step_count=1)
        return await follow_schedule(learner, result, step_seconds)

    follow_schedule = synthetic_learner.SyntheticLearner._follow_schedule
    if has_short_round:
        monkeypatch.setattr(synthetic_learner.SyntheticLearner, "_follow_schedule", stop_first_phone)
    set_norm = masked_encoder.MaskedEncoder.set_norm
    monkeypatch.setattr(
        masked_encoder.MaskedEncoder, "set_norm", lambda encoder, norm: set_norm(encoder, norm / level_factor)
    )
    audit = await run_job(tmp_path)
    assert audit.findings == [] and audit.ledger.job.guarantee
    step_counts = {update.step_count for update in audit.ledger.updates.values()}
    assert step_counts == ({1, 4} if has_short_round else {4})
    assert audit.rescaled_aggregation_error <= audit.aggregation_error
    assert (audit.rescaled_aggregation_error < 0.06) == (level_factor == 1)


async def test_wrong_divisor(tmp_path, monkeypatch):
    unmask_round = masked.MaskedScheme.unmask_round
    monkeypatch.setattr(
        masked.MaskedScheme,
        "unmask_round",
        lambda *call: (r := unmask_round(*call))._replace(compute_mean=lambda *x: r.compute_mean(*x) * 0.999),
    )
    assert "version 1 is not the sum of its contributors" in list_details(await run_job(tmp_path), "P2")[0]


def list_weights_without_correlation(job, number):
    return {number: float(np.linalg.norm(list(LIST_DRAW_WEIGHTS(job, number).values())))}


def list_weights_of_the_other_block(job, number):
    return LIST_DRAW_WEIGHTS(job, number - (number + 1) % 2)


LIST_DRAW_WEIGHTS, COMPUTE_DEVIATION = noise.list_draw_weights, noise.compute_statistics_deviation


@pytest.mark.parametrize(
    ("name", "replacement", "expected_pattern"),
    [
        ("list_draw_weights", lambda job, number: {number: 0}, "round 1 has the deviation 0,"),
        (
            "list_draw_weights",
            lambda *call: {key: 0.9 * value for key, value in LIST_DRAW_WEIGHTS(*call).items()},
            "round 1 has the deviation",
        ),
        (
            "list_draw_weights",
            list_weights_without_correlation,
            r"round 3 has the correlation -?0\.0.* round 1,",
        ),
        ("list_draw_weights", list_weights_of_the_other_block, "round 2 has the correlation 1.000"),
        ("compute_statistics_deviation", lambda masking: COMPUTE_DEVIATION(masking) / 2, "the losses' noise"),
    ],
    ids=["absent", "small", "independent", "reused", "losses"],
)
async def test_wrong_noise(tmp_path, monkeypatch, name, replacement, expected_pattern):
    monkeypatch.setattr(noise, name, replacement)
    assert re.search(expected_pattern, list_details(await run_job(tmp_path, THREE_PASSES, 20_000), "P6")[0])


async def test_rounds_past_the_budget(tmp_path, monkeypatch):
    for module in (budget, privacy, budgets, store):
        monkeypatch.setattr(module, "compute_max_cost", lambda *call: 1.01 * compute_max_cost(*call))
    assert "exceeds its budget" in list_details(await run_job(tmp_path, THREE_PASSES), "P6")[0]


@pytest.mark.usefixtures("send_all_stripes")
async def test_update_above_the_clipping_norm(tmp_path, monkeypatch):
    """All parties get the same wrong limit, so the proofs pass."""
    compute_limits = masked_format.compute_norm_limits

    def compute_larger_limits(masking, *arguments):
        return compute_limits(replace(masking, clip_level=1.01 * masking.clip_level), *arguments)

    monkeypatch.setattr(masked_format, "compute_norm_limits", compute_larger_limits)
    # The default retry shrinks an update by 2%, which would undo the planted 1%.
    monkeypatch.setattr(masked_encoder, "_RETRY_SHRINKAGE", 0.999)
    assert "exceeds the clipping norm" in list_details(await run_job(tmp_path), "P6")[0]


async def test_second_release_without_one_phone(tmp_path, monkeypatch):
    request_release = KeyHolderClient.request_release
    message_type, release_round, roles = ENDPOINTS[api.RELEASE_PATH]

    async def request_two_releases(client, reference, selection, *arguments):
        release = await request_release(client, reference, selection, *arguments)
        await request_release(client, reference, selection[1:], *arguments)
        return release

    async def release_any_selection(leader, request):
        contributions = (await release_round(leader, request)).contributions
        return api.Release(contributions[-len(request.selection.tags) // api.SELECTION_TAG_SIZE_BYTES :])

    monkeypatch.setattr(KeyHolderClient, "request_release", request_two_releases)
    monkeypatch.setitem(ENDPOINTS, api.RELEASE_PATH, (message_type, release_any_selection, roles))
    assert list_details(await run_job(tmp_path), "P5")[0] == "round 1 has a second release with other updates"


async def test_small_release_and_second_mask_sum_also_in_an_uncommitted_round(tmp_path):
    assert (await run_job(tmp_path)).findings == []

    def list_findings(*planted_records):
        history = History(tmp_path / "history")
        for record in planted_records:
            history.get_records(type(record)).append(record)
        return list_details(audit_history(history, tmp_path / "model", 1), "P5")

    history = History(tmp_path / "history")
    release = replace(history.get_records(ReleaseServed)[0], round=SPEC.rounds + 1)
    small_release = replace(release, update_digests=release.update_digests[1:])
    first, second = [item for item in history.get_records(UpdateCreated) if item.client_id == "phone-0"][:2]
    digests = [item.digest[:SHORT_DIGEST_LENGTH] for item in (first, second)]
    for planted_release in (small_release, replace(release, update_digests=(*digests, "unknown"))):
        assert list_findings(planted_release) == ["round 3 released a sum below the minimum sum size"]

    served = max(history.get_records(MaskSumServed), key=lambda reply: len(reply.words))
    for reply in (served, replace(served, round=release.round)):
        prefix = replace(reply, words=reply.words[:8])
        assert list_findings(release, reply, prefix) == []
        changed = replace(reply, words=reply.words[:-2] + bytes([reply.words[-2] ^ 1, reply.words[-1]]))
        assert (
            f"round {reply.round} has two sums of masks" in list_findings(release, reply, prefix, changed)[0]
        )


async def test_updates_without_a_mask(tmp_path, monkeypatch):
    derive_seed, fill_array, mask_seeds = masked_encoder.derive_seed, KeystreamReader.fill_array, set()

    def record_seed(secret, purpose):
        seed = derive_seed(secret, purpose)
        mask_seeds.update([seed] if purpose == b"mask" else [])
        return seed

    def fill_without_masks(reader, output):
        fill_array(reader, output)[:] *= reader._seed not in mask_seeds
        return output

    async def wait_for_spool_sample(step, round_number):
        if step == "seal.frozen":
            await wait_until(lambda: History(tmp_path / "history").get_records(SpoolSampled))

    monkeypatch.setattr(masked_encoder, "derive_seed", record_seed)
    monkeypatch.setattr(KeystreamReader, "fill_array", fill_without_masks)
    monkeypatch.setattr(failpoints, "_handler", wait_for_spool_sample)
    # A pause during one scan would postpone the next by 50 times its duration.
    monkeypatch.setattr(spools, "_INTERVAL_PER_SCAN_TIME", 0)
    details = list_details(await run_job(tmp_path), "P5")
    assert "the round 1 update of phone-0 does not look random" in details
    assert "a spool file of aggregators does not look random" in details


async def test_phones_that_share_a_mask(tmp_path, monkeypatch):
    monkeypatch.setattr(updates, "secrets", SimpleNamespace(token_bytes=bytes))
    assert "repeats the mask of another update" in list_details(await run_job(tmp_path), "P5")[0]
