"""What the key holders release, and every way known to make them release more."""

import asyncio

import numpy as np
import pytest
from msgspec.structs import replace

from fedlap.aggregation.masking.masked_format import (
    FIRST_STATISTICS_SUM,
    PREFIX_SIZE_BYTES,
    count_summed_words,
    get_sum_offset,
)
from fedlap.aggregation.privacy.noise import compute_draw_deviation, generate_noise, list_draw_weights
from fedlap.key_holder.ledger import MAX_ENVELOPES_PER_CREDENTIAL
from fedlap.protocol import key_holder_messages as api
from fedlap.protocol.encoding import encode_message
from fedlap.protocol.errors import ConflictError, InvalidInputError, NotFoundError, UnavailableError
from fedlap.protocol.key_holder_messages import CheckRequest, UploadHint
from fedlap.protocol.privacy import DEMO_POLICY, PrivacyPolicy
from fedlap.security.authority import create_authority
from tests.key_holder.service import run_key_holders
from tests.support.cluster import wait_until
from tests.support.masking import UPDATE_RMS


@pytest.fixture
async def holders():
    async with run_key_holders() as holders:
        yield holders


@pytest.mark.parametrize("parameter_count", [100, 2**19 + 1])
async def test_release_unmasks_exactly_the_selection(parameter_count):
    async with run_key_holders(parameter_count=parameter_count) as holders:
        level = holders.job.masking.scale
        deltas = [np.full(parameter_count, index * level, np.float32) for index in range(5)]
        updates = [holders.create_update(index, delta) for index, delta in enumerate(deltas)]
        await holders.check_updates(updates)
        await holders.wait_for_workers()
        np.testing.assert_allclose(await holders.compute_mean(updates[:4]), 1.5 * level, rtol=1e-5)


async def test_deposed_leader_does_not_refuse_a_selection_that_its_successor_may_have_released(holders):
    updates = [*await holders.accept_updates(3), holders.create_update(3)]
    with pytest.raises(ConflictError, match="not accepted"):
        await holders.release_round(updates)
    holders.record.is_failing = True
    with pytest.raises(UnavailableError):
        await holders.release_round(updates)


async def test_keys_of_refused_submissions_do_not_displace_that_of_a_queued_job(holders, monkeypatch):
    monkeypatch.setattr("fedlap.key_holder.state.MAX_JOBS", 3)
    for index in range(5):
        await holders.leader.create_key(api.KeyRequest(f"refused-{index}"))
    assert list(holders.leader.store.state.jobs) == ["job", "refused-3", "refused-4"]


async def test_hints_do_the_work_ahead_and_change_no_verdict_or_sum(monkeypatch):
    async with run_key_holders() as holders:
        level = holders.job.masking.scale
        updates = [
            holders.create_update(index, np.full(3000, index * level, np.float32)) for index in range(6)
        ]
        updates[5][0][get_sum_offset(0, holders.job.masking.ring_bits)] ^= 1
        queries = [holders.job.create_query(payload, item.digest) for payload, item in updates]
        hints = (
            *(UploadHint(query.prefix, query.seed) for query in queries),
            UploadHint(bytes(PREFIX_SIZE_BYTES), bytes(16)),
        )
        reply = await holders.leader.check_updates(CheckRequest(holders.get_reference(), (), hints))
        assert not reply.results
        await holders.wait_for_workers()
        with monkeypatch.context() as patch:
            patch.delattr("fedlap.key_holder.workers.tasks.MaskSketcher")
            assert await holders.send_queries([*queries[:4], queries[5]]) == [*4 * ["accepted"], "values"]
        np.testing.assert_allclose(await holders.compute_mean(updates[:4]), 1.5 * level, rtol=1e-5)


async def test_any_other_selection_gets_the_recorded_one_and_the_same_bytes():
    async with run_key_holders(PrivacyPolicy(min_sum_size=2)) as holders:
        updates = await holders.accept_updates(6)
        assert (await holders.leader.get_recorded_release(holders.get_reference())).release is None
        with pytest.raises(ConflictError):
            await holders.read_mask_sum()
        release, words = await holders.release_round(updates[:5]), await holders.read_mask_sum()
        for selection in (updates, updates[:4], updates[:5]):
            await holders.restart()
            assert await holders.release_round(selection) == release
            assert (await holders.leader.get_recorded_release(holders.get_reference())).release == release
            assert np.array_equal(await holders.read_mask_sum(), words)
            assert np.array_equal(await holders.read_mask_sum(1001, 2500), words[1001:2500])


async def test_release_that_an_earlier_version_stored_stays_the_only_one(holders, monkeypatch):
    updates = await holders.accept_updates(6)
    expected = api.Release(tuple(item for _, item in updates[:5]))
    with monkeypatch.context() as patch:
        patch.setattr(
            "fedlap.key_holder.store.encode_message",
            lambda message: encode_message(expected if isinstance(message, api.Selection) else message),
        )
        await holders.release_round(updates[:5])
    words = await holders.read_mask_sum()
    await holders.restart()
    assert await holders.release_round(updates) == expected
    assert np.array_equal(await holders.read_mask_sum(), words)


async def test_selection_with_other_tags_than_its_digest_covers_is_refused(holders):
    selection = api.create_selection([item for _, item in await holders.accept_updates(6)])
    for tags, cause in [(selection.tags[8:], "terms_digest"), (selection.tags[:-1], "not accepted")]:
        request = api.ReleaseRequest(holders.get_reference(), replace(selection, tags=tags), "ab" * 32)
        with pytest.raises(ConflictError, match=cause):
            await holders.leader.release_round(request)


async def test_concurrent_selections_get_one_release(holders):
    updates = await holders.accept_updates(6)
    assert (
        len(
            set(
                map(
                    encode_message,
                    await asyncio.gather(*(holders.release_round(updates[i:]) for i in range(3))),
                )
            )
        )
        == 1
    )


async def test_earlier_round_is_never_released_again(holders):
    first_updates, second_updates = await holders.accept_updates(4), await holders.accept_updates(4, 2)
    await holders.release_round(first_updates)
    await holders.release_round(second_updates, 2)
    await holders.restart()
    await holders.check_updates(first_updates)
    with pytest.raises(ConflictError):
        await holders.release_round(first_updates[:3])


async def test_nothing_is_answered_before_it_is_durable(holders):
    updates = await holders.accept_updates(4)
    holders.record.is_failing = True
    with pytest.raises(UnavailableError):
        await holders.release_round(updates)
    with pytest.raises(UnavailableError):
        await holders.read_mask_sum()
    with pytest.raises(UnavailableError):
        await holders.check_updates([holders.create_update(5)])
    with pytest.raises(UnavailableError):
        await holders.task


async def test_repeated_queries_are_no_oracle(holders):
    payload, contribution = holders.create_update(0)
    query = holders.job.create_query(payload, contribution.digest)
    probe = replace(query, verifier_share=bytes(len(query.verifier_share)))
    assert await holders.send_queries([query, probe]) == ["accepted", "accepted"]
    await holders.restart()
    assert await holders.send_queries([probe]) == ["accepted"]
    other_digest = {"update_digest": "0" * 64}
    assert (
        await holders.send_queries([replace(item, **other_digest) for item in (query, probe)])
        == ["repeated"] * 2
    )


async def test_round_that_was_released_in_an_earlier_format_has_no_mask_sum(holders, monkeypatch):
    """The keystreams now start at another counter, so the sum would have other noise."""
    await holders.release_round(await holders.accept_updates(4))
    assert (await holders.read_mask_sum()).any()
    monkeypatch.setattr("fedlap.protocol.job.FORMAT_VERSION", 8)
    await holders.restart()
    with pytest.raises(InvalidInputError, match="retired format 7"):
        await holders.read_mask_sum()


async def test_refused_update_stays_refused_and_cannot_be_selected(holders):
    updates = await holders.accept_updates(4)
    payload, contribution = update = holders.create_update(5)
    query = holders.job.create_query(payload, contribution.digest)
    assert await holders.send_queries(
        [replace(query, verifier_share=bytes(len(query.verifier_share))), query]
    ) == ["values", "values"]
    with pytest.raises(ConflictError, match="not accepted"):
        await holders.release_round([*updates, update])


async def test_only_credentials_of_the_key_holders_count(holders):
    own_issuer, operator_issuer = (
        item.create_token_issuer() for item in (holders.authority, create_authority())
    )
    await holders.add_revocation("subject:stolen")
    credentials = (
        "",
        operator_issuer.issue_token("device", "a"),
        own_issuer.issue_token("coordinator", "a"),
        own_issuer.issue_token("device", "stolen"),
    )
    updates = [holders.create_update(0, credential=credential) for credential in credentials]
    assert await holders.check_updates(updates) == ["envelope"] * 4


async def test_envelope_of_another_round_or_job_is_refused(holders):
    update = holders.create_update(0)
    assert await holders.check_updates([update], round_number=2) == ["envelope"]
    await holders.start_job("second")
    assert await holders.check_updates([update]) == ["envelope"]


async def test_one_credential_has_further_updates_until_its_first_refusal(holders):
    updates = [holders.create_update(index, subject="same") for index in range(7)]
    updates[5][0][get_sum_offset(0, holders.job.masking.ring_bits)] ^= 1
    # The first five stand for a client that loses its directory after each upload.
    assert await holders.check_updates(updates[:6]) == 5 * ["accepted"] + ["values"]
    await holders.restart()
    assert await holders.check_updates(updates[6:]) == ["repeated"]


async def test_one_credential_counts_once_and_has_a_bounded_record(holders):
    updates = [
        holders.create_update(index, subject="same") for index in range(MAX_ENVELOPES_PER_CREDENTIAL + 1)
    ]
    assert await holders.check_updates(updates) == ["accepted"] * MAX_ENVELOPES_PER_CREDENTIAL + ["repeated"]
    with pytest.raises(ConflictError, match="one credential"):
        await holders.release_round(updates[:2])


async def test_small_or_misdescribed_selections_are_refused():
    async with run_key_holders(PrivacyPolicy(min_sum_size=4)) as holders:
        updates = await holders.accept_updates(4)
        other_base = holders.create_update(5, base_digest="cd" * 32)
        surplus = [holders.create_update(index) for index in range(6, 13)]
        await holders.check_updates([other_base, *surplus])
        payload, contribution = updates[3]
        for selection, cause in [
            ([], "0 updates"),
            (updates[:3], "3 updates"),
            ([*updates, *surplus], "11 updates"),
            (updates[:1] * 4, "one credential"),
            ([*updates[:3], (payload, replace(contribution, stripe_count=255))], "differs"),
            ([*updates[:3], other_base], "bases"),
        ]:
            with pytest.raises(ConflictError, match=cause):
                await holders.release_round(selection)
        await holders.release_round(updates)


async def test_sums_of_another_envelope_of_a_client_are_refused_before_the_release_is_recorded(holders):
    updates, retrained = await holders.accept_updates(4), holders.create_update(0)
    await holders.check_updates([retrained])
    with pytest.raises(ConflictError, match="check_digest"):
        await holders.release_round(updates, summed_updates=[retrained, *updates[1:]])
    assert (await holders.leader.get_recorded_release(holders.get_reference())).release is None
    await holders.compute_mean([retrained, *updates[1:]])


async def test_stripe_with_one_sender_gets_its_noise_and_no_mask():
    async with run_key_holders(PrivacyPolicy(min_sum_size=2)) as holders:
        updates = [holders.create_update(index, width=width) for index, width in enumerate([256, 128, 64])]
        await holders.check_updates(updates)
        await holders.release_round(updates)
        words, (job,) = await holders.read_mask_sum(), holders.leader.store.state.jobs.values()
        noise = generate_noise(holders.job.descriptor, job.draw_secrets, 1, 0, words.size)
        has_mask = (words + noise) % 2**holders.job.masking.ring_bits != 0
        released_count = count_summed_words(3000, 128)
        assert has_mask[FIRST_STATISTICS_SUM:released_count].mean() > 0.99
        assert noise[released_count:].any() and not has_mask[released_count:].any()


async def test_noise_has_its_deviation_and_hides_the_difference_of_two_jobs():
    cosines, settings = {}, {"parameter_count": 2**16, "upload_bits": 16}
    for policy in (DEMO_POLICY, PrivacyPolicy(min_sum_size=2)):
        async with run_key_holders(policy, **settings) as holders:
            job = holders.job
            target = job.trained.gather(np.random.default_rng(0).normal(0, UPDATE_RMS, 2**16).astype("f4"))
            sum_with_target = 8 * await holders.compute_mean(await holders.accept_updates(8))
            await holders.start_job("second", **settings)
            other_mean = await holders.compute_mean((await holders.accept_updates(8))[1:])
            difference = sum_with_target - (8 if job.masking.guarantee else 7) * other_mean
            cosines[policy.job_epsilon] = np.corrcoef(difference, target)[0, 1]
    deviation = compute_draw_deviation(job.masking, 2**16) * list_draw_weights(job.descriptor, 1)[1]
    assert difference.std() == pytest.approx(2**0.5 * deviation * job.masking.scale, rel=0.03)
    assert cosines[np.inf] > 0.9 and cosines[8] < 0.04


async def test_key_serves_one_descriptor_within_the_policy_and_ends_with_the_job():
    async with run_key_holders(PrivacyPolicy(min_sum_size=4)) as holders:
        job, updates = holders.job, await holders.accept_updates(4)
        other_descriptor = encode_message(replace(job.descriptor, nonce="other"))
        with pytest.raises(ConflictError):
            await holders.leader.register_job(api.JobRegistration(other_descriptor))
        with pytest.raises(InvalidInputError, match="sum size"):
            await holders.start_job("weak", policy=DEMO_POLICY)
        holders.job = job
        await holders.leader.end_jobs(api.EndRequest((job.masking.envelope_key,)))
        assert b"mask_seed" not in b"".join(holders.record.blobs.values())
        await holders.leader.create_key(api.KeyRequest("job"))
        with pytest.raises(NotFoundError):
            await holders.leader.register_job(api.JobRegistration(encode_message(job.descriptor)))
        with pytest.raises(NotFoundError):
            await holders.release_round(updates)


async def test_repeated_request_opens_no_envelope_again(holders, monkeypatch):
    payload, contribution = holders.create_update(0)
    query = holders.job.create_query(payload, contribution.digest)
    await holders.send_queries([query])
    monkeypatch.setattr("fedlap.key_holder.workers.tasks.open_envelope", None)
    assert await holders.send_queries([query]) == ["accepted"]


@pytest.mark.parametrize(
    "changes", [{"max_epsilon": 8}, {"max_total_epsilon": 8}, {"min_sum_size": 3}, {"min_noise": 0.5}]
)
async def test_stricter_policy_stops_a_registered_job_after_its_released_round(holders, changes):
    first_updates, updates = await holders.accept_updates(4), await holders.accept_updates(4, 2)
    mean = await holders.compute_mean(first_updates)
    holders.policy = replace(DEMO_POLICY, **changes)
    await holders.restart()
    assert np.array_equal(await holders.compute_mean(first_updates), mean)
    with pytest.raises(InvalidInputError, match="policy"):
        await holders.release_round(updates, 2)
    with pytest.raises(InvalidInputError, match="policy"):
        await holders.check_updates([holders.create_update(5, round_number=2)], 2)
    with pytest.raises(InvalidInputError, match="policy"):
        await holders.leader.get_recorded_release(holders.get_reference(2))
    holders.policy = DEMO_POLICY
    await holders.restart()
    await holders.release_round(updates, 2)


async def test_job_that_a_retired_identity_key_certified_is_refused(holders, monkeypatch):
    updates = await holders.accept_updates(4)
    monkeypatch.setattr("tests.key_holder.service.IDENTITY_KEYS", ("ab" * 32,))
    await holders.restart()
    with pytest.raises(InvalidInputError, match="not certified"):
        await holders.release_round(updates)


async def test_release_that_skips_a_round_is_refused(holders):
    with pytest.raises(ConflictError, match="next round to unmask is 1"):
        await holders.release_round(await holders.accept_updates(4, 2), 2)


async def test_one_write_records_the_verdicts_of_all_rounds_and_delays_no_sum_of_masks(holders, monkeypatch):
    await holders.release_round(await holders.accept_updates(4))
    write, payloads, is_write_allowed = holders.record.write, [], asyncio.Event()

    async def hold_write(payload, *blobs):
        payloads.append(payload)
        await is_write_allowed.wait()
        await write(payload, *blobs)

    monkeypatch.setattr(holders.record, "write", hold_write)
    checks = [asyncio.create_task(holders.accept_updates(1, 2))]
    await wait_until(lambda: payloads)
    checks += [asyncio.create_task(holders.accept_updates(4, round_number)) for round_number in (2, 3)]
    await wait_until(lambda: len(holders.leader._pending_checks) == 2)
    await asyncio.wait_for(holders.read_mask_sum(), 10)
    assert not any(check.done() for check in checks)
    is_write_allowed.set()
    await asyncio.gather(*checks)
    assert len(payloads) == 2


async def test_no_sum_of_masks_is_served_while_its_release_is_written(holders, monkeypatch):
    updates, is_writing = await holders.accept_updates(4), asyncio.Event()

    async def fail_write(*arguments):
        is_writing.set()
        await asyncio.sleep(0.05)
        raise UnavailableError("no majority")

    monkeypatch.setattr(holders.record, "write", fail_write)
    release = asyncio.create_task(holders.release_round(updates))
    await is_writing.wait()
    for request in (holders.read_mask_sum(), release, holders.release_round(updates)):
        with pytest.raises(UnavailableError):
            await request
