"""A refused token is replaced through the hook."""

import asyncio
import threading
import time

import pytest
from msgspec.structs import replace

from fedlap import client
from fedlap.client import access, events, serve_client
from fedlap.client.access import TokenSource, create_profile_reader
from fedlap.operations.cluster.provisioning import create_access_profile
from fedlap.protocol.device_messages import CHECK_IN_PATH
from fedlap.protocol.errors import ConflictError, UnauthenticatedError, UnavailableError
from fedlap.storage.toml_files import write_toml_file
from fedlap.transport.config import EnrolmentFile, load_access_profile, write_access_profile
from fedlap.transport.http_client import HttpClient
from tests.client.job import TinyJob
from tests.support.clients import run_devices
from tests.support.cluster import provision_cluster, wait_until
from tests.support.trainer import TinyTrainer

REFUSAL = UnauthenticatedError("the token has expired")


async def test_client_with_an_expired_token_finishes_a_job(job: TinyJob, monkeypatch) -> None:
    monkeypatch.setattr(access, "_RETRY_RANGE_SECONDS", (0.01, 600.0))
    await job.submit_job(rounds=2)
    device, peer = job.create_devices()
    expired_profile = create_access_profile(job.cluster.directory, "device", device.client_id, -86_400)
    results = [OSError("offline"), expired_profile.token, device.profile]

    def refresh_token():
        if isinstance(result := results.pop(0), Exception):
            raise result
        return result

    options = {"observer": device.events.append, "stop_after_job": True, "refresh_token": refresh_token}
    async with run_devices(peer), asyncio.timeout(120):
        await serve_client(expired_profile, device.directory, TinyTrainer(), **options)
    assert not results and device.client_id in await job.get_contributions(2)
    credentials = {event.metadata.credential for event in device.list_events(events.UpdateEncoded)}
    assert credentials == {device.profile.privacy.credential}


async def test_refused_requests_share_one_call_and_a_transfer_waits_for_no_second(job, monkeypatch) -> None:
    monkeypatch.setattr(access, "_RETRY_RANGE_SECONDS", (600.0, 600.0))
    first, second = (job.create_devices(1)[0].profile.token for _ in range(2))
    tokens, sent_at = TokenSource(first, [second].pop), time.monotonic()
    await asyncio.gather(*(tokens.replace_token(REFUSAL, sent_at) for _ in range(3)))
    assert tokens.get_token("https://any") == second
    with pytest.raises(UnavailableError):
        await tokens.replace_token(REFUSAL, time.monotonic())


async def test_each_expiry_of_an_accepted_token_calls_the_hook_without_a_backoff(job, monkeypatch) -> None:
    monkeypatch.setattr(access, "_RETRY_RANGE_SECONDS", (6000.0, 6000.0))
    await job.submit_job(rounds=10_000)
    device, peer = job.create_devices()
    expired_tokens, request = set(), HttpClient.request

    def refuse_expired_token(self, method, url, **options):
        is_expired = url.endswith(CHECK_IN_PATH) and tokens[-1] in expired_tokens
        if is_expired and self is not peer.client._executor._http:
            raise UnauthenticatedError("the token has expired")
        return request(self, method, url, **options)

    def refresh_token():
        tokens.append(job.create_devices(1)[0].profile.token)
        return tokens[-1]

    tokens = [device.profile.token]
    monkeypatch.setattr(HttpClient, "request", refuse_expired_token)
    options = {"observer": device.events.append, "refresh_token": refresh_token}
    async with run_devices(peer), asyncio.TaskGroup() as group:
        task = group.create_task(serve_client(device.profile, device.directory, TinyTrainer(), **options))
        for _ in range(3):
            device.events.clear()
            await wait_until(lambda: len(device.list_events(events.UpdateEncoded)) >= 3)
            expired_tokens.add(tokens[-1])
            await wait_until(lambda: tokens[-1] not in expired_tokens)
        task.cancel()


async def test_unchanged_profile_or_another_clients_token_ends_the_client(job: TinyJob) -> None:
    profile, other_profile = (device.profile for device in job.create_devices())
    for stored_profile, expected_text in ((profile, "no other token"), (other_profile, "is for phone-1")):
        write_access_profile(path := job.directory / "profile.toml", stored_profile)
        tokens = TokenSource(profile.token, create_profile_reader(path, profile))
        with pytest.raises(UnauthenticatedError, match=expected_text):
            await tokens.replace_token(REFUSAL, time.monotonic())


@pytest.mark.parametrize("changes", [{"min_sum_size": 100}, {"identity_keys": ("ab" * 32,)}])
async def test_running_client_follows_its_enrolment_file(job: TinyJob, changes) -> None:
    await job.submit_job(rounds=10_000)
    device, peer = job.create_devices()
    profile_path, enrolment_path = job.directory / "profile.toml", job.directory / "enrolment.toml"
    write_access_profile(profile_path, replace(device.profile, privacy=None))
    write_toml_file(enrolment_path, EnrolmentFile(device.profile.privacy))
    profile = load_access_profile(profile_path, enrolment_path)
    reader = create_profile_reader(profile_path, profile, enrolment_path)
    options = {"observer": device.events.append, "refresh_token": reader}
    task = asyncio.create_task(serve_client(profile, device.directory, TinyTrainer(), **options))
    try:
        async with run_devices(peer):
            await device.wait_for_event(events.UpdateEncoded)
            enrolment_path.write_text("[privacy")
            last_round = device.list_events(events.UpdateEncoded)[-1].update.round
            await device.wait_for_event(events.UpdateEncoded, lambda item: item.update.round > last_round + 3)
            write_toml_file(enrolment_path, EnrolmentFile(replace(profile.privacy, **changes)))
            await device.wait_for_event(events.JobRefused)
            last_round = device.list_events(events.UpdateEncoded)[-1].update.round
            write_toml_file(enrolment_path, EnrolmentFile(profile.privacy))
            await device.wait_for_event(events.UpdateEncoded, lambda item: item.update.round > last_round + 3)
    finally:
        task.cancel()
        await asyncio.gather(task, return_exceptions=True)


def test_every_exported_name_resolves() -> None:
    assert all(getattr(client, name) for name in client.__all__) and "run_client" in client.__all__


async def test_earlier_lack_of_a_token_is_not_final(job: TinyJob, monkeypatch) -> None:
    monkeypatch.setattr(access, "_RETRY_RANGE_SECONDS", (600.0, 600.0))
    first, second = (job.create_devices(1)[0].profile for _ in range(2))
    write_access_profile(path := job.directory / "profile.toml", first)
    tokens = TokenSource(first.token, create_profile_reader(path, first))
    with pytest.raises(UnauthenticatedError):
        await tokens.replace_token(REFUSAL, time.monotonic())
    write_access_profile(path, second)
    await tokens.replace_token(REFUSAL, time.monotonic())
    assert tokens.get_token("https://any") == second.token


@pytest.mark.parametrize("is_cancelled", [False, True])
async def test_second_refusal_of_a_credential_awaits_the_running_hook(tmp_path, is_cancelled):
    provision_cluster(tmp_path)
    profile = create_access_profile(tmp_path, "device", "phone", 86_400)
    is_called, may_return = threading.Event(), threading.Event()

    def return_profile():
        is_called.set()
        may_return.wait(120)
        return profile

    tokens = TokenSource(profile.token, return_profile)
    tokens.is_credential_refused = True
    first_reload = asyncio.create_task(tokens.reload_enrolment())
    await asyncio.to_thread(is_called.wait)
    if is_cancelled:
        first_reload.cancel()
    asyncio.get_running_loop().call_later(0.05, may_return.set)

    await tokens.reload_enrolment()

    assert tokens.enrolment == profile.privacy
    await asyncio.wait([first_reload])


async def test_refused_credential_is_replaced_through_the_hook(job: TinyJob) -> None:
    await job.submit_job(rounds=3)
    device, peer = job.create_devices()
    expired_profile = create_access_profile(job.cluster.directory, "device", device.client_id, -86_400)
    profile = replace(device.profile, privacy=expired_profile.privacy)
    options = {"stop_after_job": True, "refresh_token": lambda: device.profile}
    async with run_devices(peer), asyncio.timeout(120):
        await serve_client(profile, device.directory, TinyTrainer(), **options)
    assert device.client_id in await job.get_contributions(1)


async def test_hook_replaces_a_credential_that_was_refused_before_a_restart(job: TinyJob) -> None:
    await job.submit_job(rounds=3)
    device, peer = job.create_devices()
    expired_profile = create_access_profile(job.cluster.directory, "device", device.client_id, -86_400)
    arguments = replace(device.profile, privacy=expired_profile.privacy), device.directory
    async with run_devices(peer), asyncio.timeout(120):
        with pytest.raises(ConflictError, match="credential has expired"):
            await serve_client(*arguments, TinyTrainer(), stop_after_job=True)
        await serve_client(
            *arguments, TinyTrainer(), stop_after_job=True, refresh_token=lambda: device.profile
        )
    assert device.client_id in await job.get_contributions(3)


async def test_error_of_the_hook_does_not_end_a_client_whose_credential_has_expired(job: TinyJob) -> None:
    await job.submit_job(rounds=3)
    device, peer = job.create_devices()
    expired_profile = create_access_profile(job.cluster.directory, "device", device.client_id, -86_400)

    def refresh_token():
        if not device.list_events(events.JobRefused):
            raise ConnectionError("the issuer is unreachable")
        return device.profile

    options = {"stop_after_job": True, "refresh_token": refresh_token, "observer": device.events.append}
    profile = replace(device.profile, privacy=expired_profile.privacy)
    async with run_devices(peer), asyncio.timeout(120):
        await serve_client(profile, device.directory, TinyTrainer(), **options)
    assert device.client_id in await job.get_contributions(3)


@pytest.mark.parametrize("hook_type", ["lambda", "object"])
async def test_hook_that_returns_an_awaitable_renews_the_token(job, hook_type) -> None:
    old_profile, new_profile = (job.create_devices(1)[0].profile for _ in range(2))

    class ProfileFetcher:
        async def __call__(self):
            return new_profile

    hook = ProfileFetcher() if hook_type == "object" else lambda: ProfileFetcher()()
    tokens = TokenSource(old_profile.token, hook)
    await tokens.replace_token(REFUSAL, time.monotonic())

    assert tokens.get_token("https://any") == new_profile.token != old_profile.token
