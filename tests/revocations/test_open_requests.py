"""A revocation and a rotation of the CDN's key also apply to requests that nodes have already admitted."""

import asyncio
import contextlib
import time

import pytest
from aiohttp import web

from fedlap.aggregator.download.service import DownloadService
from fedlap.coordinator.api import operator_api
from fedlap.coordinator.api.disk_space import SPACE_PATH, DiskSpace
from fedlap.coordinator.state.store import StateStore
from fedlap.operations import open_operator_client
from fedlap.operations.cluster.provisioning import create_access_profile, get_node_directory
from fedlap.operations.operator_client import OperatorClient
from fedlap.protocol.accountability import Actor
from fedlap.protocol.cdn import CdnCommand
from fedlap.protocol.device_messages import BLOB_PATH
from fedlap.protocol.errors import FedlapError, UnauthenticatedError, UnavailableError
from fedlap.runtime.config import load_node_config
from fedlap.runtime.revocations import owner
from fedlap.runtime.revocations.receiver import RevocationReceiver
from fedlap.security.signed_urls import create_cdn_access
from tests.revocations.test_list import request_status, run_nodes
from tests.support.cluster import create_http_client, provision_cluster, wait_until


@contextlib.asynccontextmanager
async def open_operators(directory, *node_ids):
    provision_cluster(directory, key_holder_count=0)
    async with (
        run_nodes(directory, "coordinator-1", *node_ids),
        open_operator_client(directory / "operator.toml") as operator,
        OperatorClient(create_access_profile(directory, "operator", "stolen"), 120) as thief,
    ):
        await thief.list_jobs()
        yield operator, thief


async def request_signed_blob(directory, settings):
    """Return the HTTP status, which is 404 for an accepted signature."""
    url = load_node_config(get_node_directory(directory, "aggregator-1")).url
    url += f"/v1/cdn/blobs_{'0' * 64}?{create_cdn_access(settings, time.time()).query}"
    async with create_http_client(directory, "device", "unused") as http:
        with pytest.raises(FedlapError) as caught:
            await http.request_json("GET", url, timeout_seconds=60)
    return caught.value.http_status


async def test_revocation_ends_an_open_request(tmp_path, monkeypatch):
    has_started, may_reply = asyncio.Event(), asyncio.Event()

    async def fetch_policy_later(*arguments):
        has_started.set()
        await may_reply.wait()
        return {}

    monkeypatch.setattr(operator_api, "fetch_policy", fetch_policy_later)
    async with open_operators(tmp_path) as (operator, thief):
        request = asyncio.create_task(thief.get_policy())
        await has_started.wait()
        await operator.add_revocation("subject:stolen")
        may_reply.set()
        with pytest.raises(UnauthenticatedError, match="revoked"):
            await request


async def test_transition_of_a_revoked_actor_is_refused_even_before_the_list_is_published(
    tmp_path, monkeypatch
):
    update_state, outcomes = StateStore.update_state, []

    async def append_stolen_update(store, transition, *actor):
        length = len(store.state.revocations)
        await update_state(store, transition, *actor)
        if len(store.state.revocations) > length:
            update = update_state(store, lambda state: state, Actor("operator", "stolen", "id"))
            outcomes.extend(await asyncio.gather(update, return_exceptions=True))

    async with open_operators(tmp_path) as (operator, _):
        monkeypatch.setattr(StateStore, "update_state", append_stolen_update)
        await operator.add_revocation("subject:stolen")
        await operator.add_revocation("subject:other")
    assert [isinstance(item, UnauthenticatedError) for item in outcomes] == [True, True]


async def test_operator_can_revoke_its_own_token(tmp_path):
    async with open_operators(tmp_path) as (_, thief):
        await thief.add_revocation("subject:stolen")
        with pytest.raises(UnauthenticatedError):
            await thief.list_jobs()


async def test_cut_off_aggregator_refuses_a_rotated_key(tmp_path, monkeypatch):
    async def refuse_update(receiver, update):
        if receiver.node.config.role == "aggregator":
            raise UnavailableError("cut off")
        return await apply_update(receiver, update)

    async def ignore_view(state, view):
        pass

    async def is_accepted():
        return await request_signed_blob(tmp_path, settings) == 404

    apply_update = RevocationReceiver.apply_update
    monkeypatch.setattr(owner, "_LEASE_STALL_TIMEOUTS", 0)
    async with open_operators(tmp_path, "aggregator-1") as (operator, _):
        settings = await operator.change_cdn(CdnCommand("enable", "https://cdn.invalid"))
        await wait_until(is_accepted)
        with monkeypatch.context() as patch:
            patch.setattr("fedlap.aggregator.state.AggregatorState.apply_view", ignore_view)
            patch.setattr(RevocationReceiver, "apply_update", refuse_update)
            await operator.change_cdn(CdnCommand("rotate"))
            assert await request_signed_blob(tmp_path, settings) == 503
            # The lease returns, but the view is still the old one.
            patch.setattr(RevocationReceiver, "apply_update", apply_update)
            await operator.change_cdn(CdnCommand("rotate"))
            assert await request_signed_blob(tmp_path, settings) == 503


async def test_deposed_leader_answers_no_planning_request(tmp_path, monkeypatch):
    async def refuse_confirmation(store):
        raise UnavailableError("deposed")

    async with open_operators(tmp_path), create_http_client(tmp_path, "viewer", "viewer") as http:
        url = load_node_config(get_node_directory(tmp_path, "coordinator-1")).url + "/operator/v1/"
        monkeypatch.setattr(StateStore, "confirm_state", refuse_confirmation)
        for method, path in (("GET", "policy"), ("POST", "policy"), ("POST", "eligible-clients")):
            with pytest.raises(UnavailableError, match="deposed"):
                await http.request_json(
                    method, url + path, {"eligibility": {}} if method == "POST" else None, timeout_seconds=60
                )


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing cancels these requests")
@pytest.mark.parametrize(
    ("role", "node_id", "handler", "method", "path"),
    [
        ("coordinator", "coordinator-1", (DiskSpace, "_handle_request"), "POST", SPACE_PATH),
        (
            "device",
            "aggregator-1",
            (DownloadService, "_handle_blob"),
            "GET",
            BLOB_PATH.format(digest="0" * 64),
        ),
    ],
    ids=["request of a node", "transfer at a cut-off aggregator"],
)
async def test_no_open_request_outlasts_its_revocation(
    tmp_path, monkeypatch, role, node_id, handler, method, path
):
    has_started, may_reply = asyncio.Event(), asyncio.Event()

    async def reply_later(service, request):
        has_started.set()
        await may_reply.wait()
        return web.json_response({})

    async def refuse_update(receiver, update):
        raise UnavailableError("cut off")

    async def is_serving():
        return await request_status(tmp_path, "aggregator-1", "viewer") == 200

    monkeypatch.setattr(*handler, reply_later)
    monkeypatch.setattr(owner, "_LEASE_STALL_TIMEOUTS", 0)
    async with (
        open_operators(tmp_path, "aggregator-1") as (operator, _),
        create_http_client(tmp_path, role, "stolen") as http,
    ):
        await wait_until(is_serving)
        url = load_node_config(get_node_directory(tmp_path, node_id)).url + path
        request = asyncio.create_task(http.request_json(method, url, timeout_seconds=120))
        await wait_until(has_started.is_set)
        if role == "device":
            monkeypatch.setattr(RevocationReceiver, "apply_update", refuse_update)
        await operator.add_revocation("subject:stolen")
        may_reply.set()
        (outcome,) = await asyncio.gather(request, return_exceptions=True)
    assert isinstance(outcome, FedlapError)
